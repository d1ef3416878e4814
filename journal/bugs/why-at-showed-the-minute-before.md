# `why --at` showed the minute before, until the right one was collected

**How it showed.** The story `every_screen_shows_what_the_equipment_has` said that a minute which had been shown was lost, in 4 of 8 runs on a busy machine. Each time it was the one in which two keepers were killed.

**Found by** a story that a tester (a model) wrote, who wrote none of the code.

**Cause.** Nothing was lost. A gateway closes a period a little after the minute, so a time was given to the next period if that began within 0.5 s. Until the next was collected, the same time was given to the one before. In the run that was traced, the time was 66 ms before two periods met,
and the dead keepers held the second up. In plain use, `why --at 14:30` answered with the minute of 14:29 until 14:31.

**Fix.** What a period holds depends on that period alone: it ends at the whole second that it ran just past. If two still hold a time, the earlier has it, since that is collected first.

**Cost.** Up to 0.5 s before a gateway's stop can be called a gap.

**Test.** `what_is_shown_for_a_time_does_not_change_when_the_next_period_is_collected`.

**The story's judge.** In 24 more runs no minute was lost, but two failed for showing limits that an inverter did not have. In the one that was traced, a gateway had restarted just before the keepers were killed, so the historian first reached it after 18.5 s. Its first period was that long, and said so.
Its least, most and last limits were all true, but the judge looked for each within 4 s of the time that was asked about. For a gateway's first period, and no other, it now looks within that period too.
