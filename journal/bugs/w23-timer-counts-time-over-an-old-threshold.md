# W23: a timer counted time over a threshold that had since been raised

**How it showed.** A voltage had long been over the old threshold, and only for 4 s over the new one. `for 6 s` was true as soon as the threshold was raised. [The first account](n-timer-misses-dips.md) shows that no rule
can be exact without all the readings of the timer's time, and turned starting again down because it would lift cuts.

**The rule.** The two cases are told apart. A running timer starts again if a change could have made its atom false, which can only make it late. One that has ended stays true while the new atom holds, so no cut is lifted.
That also drops the old rule that a dip which only the new atom finds in the last 3.3 s takes an end back.

**How a gateway knows.**

| option | outcome |
| --- | --- |
| Any new plan of its scope | A cap on a neighbour, or a fact on another feeder that is packed into the same scope, would start it again. A stream of those would starve it. |
| A digest of the rules' text | It misses facts, which is where thresholds are. |
| A digest from the controllers, in each answer | A new field in every frame, and no one part sees the whole atom. |
| A digest of the atom's ground derivations, in the assignment | Chosen. |

`compiler/src/atoms.rs` gives each cell 64 bits from its derivations and the cells that they read, in one pass over the scope, and none for a program with no timer. Texts go by their letters, since their ranks change with any
other text. Derivations are summed, so their order is nothing. The digest is a new variant of the state's kind, so a stored assignment is still read. The gateway compares it when the first command of the new plan comes.

**Which way a change goes.** The first form had only the digest. A tester then lowered a ceiling every few seconds, and the timer never ended, though no such change could make its atom false. So a number that is one side of an inequality, and is used
for nothing else, is taken out of the digest and listed beside it, as long as only positive atoms and no aggregate lie between it and the timer's atom. The timer runs on if the digest is the same and none of those has become stricter. If the
atom's derivations differ in such a number, as with a ceiling for each bus, it stays in the digest, since listing them all would make each assignment as long as its feeder.

**Cost.** About twelve bytes for each timer in an assignment. Other changes that only ease an atom, such as a bus that joins a peak, start a running timer again though they need not. At the first plan after an upgrade, running timers start again once.

**A test that this broke.** `a_timer_goes_on_after_a_dip_that_came_only_of_a_calm_gateways_old_reading` has no deploy, yet one of its draws now took 1.01 s where it may take 1. The larger plans had presumably only moved the simulator's draws, and the margin
had been thin. Each answer that told of the same dip moved the time that the timer needed younger readings from, and so asked its whole scope again, from a budget of four asks. Now only the first does. Of 24 draws, 19 meet such a dip. Their mean
went from 0.77 to 0.68 s, and the worst from 1.01 to 0.91.

**Tests that changed.** Both tests of a raised threshold used a timer that had already ended, and asked that it start again, which the rule forbids. `a_running_timer_counts_only_time_over_a_threshold_that_a_deploy_has_raised` has all five of their
times, on a timer that is still running, with the same second of slack. `a_timer_that_has_ended_stays_so_while_its_new_atom_holds` and `a_timer_that_has_ended_starts_again_if_its_new_atom_does_not_hold` have the rest, and `plans/atoms.rs` the digests.
The test that a dip which only a new plan finds resets an ended timer is now the second case of its twin, which asks that it does not.
