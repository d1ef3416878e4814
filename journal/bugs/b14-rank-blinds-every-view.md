# B14: a grid-wide rank deployed, and then nothing answered `sites`, `watch` or `why`

**How it showed.** A rank over Lakeshore's 38,000 inverters passed `check` and was saved. The keepers' inspecting process then ran out of
memory at every question.

**Found by** a review.

**Cause.** The compiler plans a rank as a sort. The reference, which the inspector and the historian run, pairs every row with every other.
Nothing tried it before the save.

**Fix.** `check`, the console's check and every deploy or promotion prepare the reference too, which is now bounded, and refuse what it
refuses.

Facts could still grow a rank past those limits. So the reference is now prepared for a `put` too, if its relation feeds a rule that is planned as a sort.
It is refused if it would blind the inspector, unless that is blind already. At first every change under such a program was tried, and a tester found a timed fact
ending 12 s late. So a rollback, a `delete` and a fact's end are not tried.

One of those could still blind the whole control room, and the preview of such a rollback called it refused, so that the console would not send it. Now the inspector and the historian prepare all that fits:
a relation whose rule is too large is left out, with each that could depend on it. Those are shown as unknown, with the rule, and the historian raises an alarm. All else is seen as usual.
A rollback to a program that has a rank warns that it was not tried. The first look still takes the seconds that the reference needs to reach its limit. At first that was so for each revision, and a tester
stopped all alarms with an unrelated put every 10 s. So each process remembers such a rule until the program, or a row that the rule could read, has changed (`a_rule_that_was_too_large_is_tried_again_only_when_what_it_reads_has_changed`).

A rank that only just fitted was still run again for each revision. Now each process keeps the rows of such static views in the same way, up to 100,000 in all
(`b14_an_unrelated_put_does_not_run_a_large_rank_again`). A put to what the rank reads must still run it, and a rank over readings is run at every look.

**Cost.** A rank over more than about 10,000 rows is refused, though the boards could run it. A deploy, and a `put` that feeds a sort, each take as long as the slower of the
plan and that preparation. In a debug build on a busy machine, `check` on Lakeshore took 1.0 s for `curtail.rules` and 4.5 s for
`waterfill.rules`; the release build before took 0.4 s and 0.3 s.

**Test.** `a_rank_that_the_boards_could_run_and_nobody_could_inspect_is_refused` and `facts_cannot_grow_a_rank_until_nobody_could_inspect_it`. `rank_blinds_every_view` says OK.
For what is left in force, `a_rollback_that_blinds_the_inspector_says_so`, `what_rests_on_a_rank_that_is_too_large_to_run_is_unknown_and_all_else_is_seen` and `a_rank_that_is_too_large_to_run_is_an_alarm_and_stops_no_other`.
