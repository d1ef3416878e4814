# The closing changes to tests, and the judge's new excuses, reviewed

The rule is that of [the first review](test-changes.md): a test that is wrong is replaced by one as strict, and someone who did not write
the change checks it. This is by a reader (a model) who wrote none of the changes. It covers each test, story, rig and judge that was changed
between `9f92d875` and `35eb764e`. It also settles what an earlier reader had left from before that: three tests, and six excuses in the judge.

## Eased

| change | what was done |
| --- | --- |
| `a_new_program_keeps_a_state…` had the new program command its state before the next deploy. | **Put back.** It passes without that step. |
| Seed 41300046 was allowed to relapse. It was put last in a known issue's list, where an earlier seed's failure kept it from being played. | **Put back.** All eight draws pass. |
| `no_doubt_goes_round_a_ring…` asked for five pulses, where it had asked for six. | **Put back.** It passes. |
| `a_span_of_hours_is_not_taken…` gave its rows an hour, where it had given them 30 minutes. | The old form fails for three of its six files. **One is now** `known_issue_spans_of_hours_are_refused_whatever_the_length_of_a_row`. |
| `every_screen_shows_what_the_equipment_has` looks for a limit throughout a gateway's first period. [The old judge was wrong.](bugs/why-at-showed-the-minute-before.md) But the new one did so for any time that was asked about, and so excused an answer from the wrong period. | **Narrowed** to a first period that holds that time. |
| A leased output whose hosts give no reply must wait 2 s, where it had to wait 3 s. | **Not put back.** [Its cause is on record](bugs/catching-up-fails-on-busy-cores.md): an older test of the simulator, which wants control back with every keeper and depot dead, failed at 2.5 s. That was not tried again. The test is stricter on the other side, and hosts that do reply are waited for far longer. |

## The judge's excuses

[The long search](the-long-search.md#where-the-judge-or-the-search-was-wrong) added these, and its seeds only showed that they excuse enough. Each now has a test in `testbed/verify/tests/checks`, with the right case and the nearest wrong ones.

| check | what it excuses | what still fails |
| --- | --- | --- |
| `in_force` | An old fail-safe at a dropped output, while the deploy that restores it is on its way | The same write, 50 ms after that deploy was due |
| `duplicate` | A command after an answer that ended the last, and expired early | That answer has a reading from 60 ms before the first command, or ended another. |
| `duplicate` | A command that would have ended even with the missing reading | It would have gone on with that reading as either command had it. |
| `omission` | A slow meter's sample that a short pause took | The pause just misses the sample, or is earlier, later or another gateway's, or the meter is quicker. |
| `schedules` | Late rows at a gateway whose only pole was down | The pole has been back for 5 s, or it is another pole, or the gateway can reach others. |
| `stale` | Greater values that renew a write under a later override | The override has another bound, was lifted long before, or came too late. |

**The last was too wide.** The rules gave 16 from second 6, the gateway went on renewing 15, and a cap of 15 that was asked for at second 9 excused all of it.
A renewal now counts in that way only if none before it was unexplained.

One gap is older, and stays. If the rules give another value for a while and then the first again, and a gateway traces that but writes nothing, `stale` passes over those renewals. That was found by reading.

## As strict, or stricter

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Four known issues are plain tests again: removed equipment, a keeper that answers nothing, a late frame, and controllers that are held up together | No. | Stricter. They have the limits that they had at first. |
| Some 90 stories take their programs, grids and steps from the rig | No. | Yes: the same grids, times and checks. Six are now void, where they passed, if control does not come back. |
| Stories that were open are marked as fixed | No. | Yes. But many are still set aside, and in CI a Rust test stands in for each. |
| A late fail-safe lowers a limit that has risen | [Yes](bugs/a-late-failsafe-landed-on-a-replacement.md): it left a reset inverter at full power. | That case is reversed with the design. There are five cases for three. |
| A frozen logger's stop is not called acknowledged | [Yes](bugs/stop-was-confirmed-by-a-frozen-logger.md). | Stricter. |
| After a clean stop, the disk may change while the keepers take their copy | Yes. The old form was run, and only the permit's number differs. | It no longer compares disks. The row must still come back from that disk. |
| `a_row_that_is_back_at_its_copy…` waits 6 s after a restart, and not 2.2 s | [A start now waits 5 s on purpose.](bugs/an-old-disk-beats-a-copy-with-the-same-number.md) | It asks for the same row, later. |
| `a_drop_that_the_gateway_has_seen…` repeats its command | Yes: its latch never tripped. | Stricter: it asserts the trip. |
| The stories of a withdrawn row, and of a schedule that overtakes a tag, have more cases | No. | Stricter. |
| `a_gateway_that_joins_a_site_has_missed_none…` has two cases | It follows a fix: the changes of a former site count, if that is known. | Yes. Each demands the exact changes. |
| The known issue of a queue of deploys has 40 draws for 2 | No. Its two draws had come to pass by luck. | Stricter. |
| Three planted bugs follow the code that they patch | They no longer applied. | Yes, by reading. They were not run for this review. |
| The protocol's fingerprint | It follows the new forms. `poletop/8` has not been released. | Yes. |

No plain test became a known issue. The remaining changes follow a new name, field or form, or add cases.
