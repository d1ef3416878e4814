# A timer can miss dips that last one reading

**How it showed.** A voltage was high for 0.6 s and normal for 0.2 s, over and over. `for 1 s` came true about once in 100 spells.

**Found by** a tester.

**Cause.** A timer is reset only by a command that arrives. Each frame replaces the one before, so the frame with the dip can be
lost, or be replaced while it waits for its budget.

**Fix.** A gateway can tell from the counts of news that it has missed some, though not whose. A timer that has been reset twice within 3 s, the second time by a dip of under 0.6 s, is
*flapping* for the next 3 s, and then takes missed news for a dip (`gateway/src/flapping.rs`). The first dips of an oscillation seldom need
that, since the budgets for news still pay for sending them twice. A timer that has ended is reset only by a command.

**Cost.** A timer that has just flapped may end up to 3 s late, if other readings of its scope are making news. No format changes.

**What the first fix broke.** Any two dips counted, so spells and dips of a second each made `for 2 s` end after 4 s. The outside check found that (P45, in
2 cases of 11). Such dips are too long to be missed, and no longer count: `dips_that_are_too_long_to_miss_do_not_make_a_timer_late`.
One run still broke P45 twice, after two dips of a second while revisions were being saved, where the code from before the fix kept it. An answer from
older readings than the dip's could make the dip seem short, and now cannot: `an_answer_from_before_a_dip_does_not_make_the_dip_seem_short`. That run
then kept P45. But that this was its cause is not proved, and 2 of its 253 long spells still took about 4 s, where over 40 of 235 had at first. The
simulator did not show that in 64 tries with such dips, saves and deploys, so it has no test. No tester has tried to break these two mends.

**Open.** A dip that is lost while the timer is not flapping still goes unseen, as when a link is cut for half a second around a lone dip.
Starting again on all missed news was built and measured. It ended the false cuts too, but with two other buses oscillating, `for 3 s` came true
at none of 70 inverters in 28 s of steady over-voltage, which is worse. What is left to try is a count of news for each input that a timer
depends on, or timing an atom at the gateway that has its readings.

**Test.** `a_timer_is_not_ended_by_spells_that_are_each_too_short` and `a_timer_ends_though_other_buses_oscillate` in the simulator, and
`a_timer_takes_missed_news_for_a_dip_only_while_it_is_flapping` in the gateway. The first case now gives no false cut in 100 s, with no loss or with 1%.
`known_issue_a_timer_sees_a_lone_dip_that_its_links_lose` is expected to fail.
