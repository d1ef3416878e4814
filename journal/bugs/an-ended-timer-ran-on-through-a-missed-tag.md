# A timer that had ended ran on through a tag that its gateway missed

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** Inverters could run once they had been untagged for 8 s. A tag stood for 1.1 s while one gateway was cut off. The others stopped for 8 s, and that one's ran on.

**Cause.** A host could say only that a missed change *could* have made an atom false. That takes no end back, or lowering a ceiling would lift a cut.

**Fix.** The compiler says when the rules and facts leave an atom no way to hold (`TimedAtom::NEVER`). A gateway that missed such a revision, or one that lacked the timer, starts it again even if it has ended. So does one that had the revision, and no answer under it.

The story then still failed in one run of five. A gateway asks its depot as well as its hosts, and took only the first copy of an assignment. A depot follows no atoms. A later copy's word now counts too.

**Tests.** `a_missed_change_is_heeded_once_though_the_first_copy_of_the_assignment_does_not_tell_of_it`, `a_timer_that_has_ended_starts_again_for_a_missed_fact_that_made_its_atom_false`, `a_missed_change_restarts_only_its_own_timers_and_takes_an_end_back_only_if_certain`, and the story `an_ended_timer_runs_on_through_a_missed_tag`.

**Cost.** None. If the depot's copy comes first, the timer is wrong until a host's comes, which took under 10 ms on clean links. If all of theirs are lost, it runs on.

**Still open.** Where the missed fact was a threshold, the atom was false only on certain readings: `an_ended_timer_runs_on_through_a_missed_threshold`. Nobody has both those readings and that plan, so the right value cannot be known.
Starting again would lift a cut whose atom had held all along. Failing safe until the timer has counted again was weighed, and not built. One lost assignment among two quick facts would cost a healthy device the timer's whole time in fail-safe, and a stream of facts could keep it there.

What was left open here was taken up by [missing timers](../missing-timers.md), which also renamed its tests.
