# A timer waits for a neighbour that has just died

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A feeder's timed cut comes over a second late if a neighbour's gateway dies just before the timer ends.

**Cause,** by that engineer's account. The timer counts only as far as that neighbour's last frame, until it is given up.

**Fix.** It counts as far as [its witness](../witnesses.md) has been heard, and hosts make a pass for that each tick while awaited readings are overdue. The story's cut takes 4.2 s.

**Cost.** Up to five more passes at each host of a timed scope, when a gateway does not reply. If the dead neighbour was itself the lowest or the highest, the timer still waits until it is given up.

**Tests.** `a_dead_neighbour_holds_no_timer_up`, and the story [`a_timer_waits_for_a_neighbour_that_has_just_died`](../../testbed/checks/bugs/tests/teams/a_timer_waits_for_a_neighbour_that_has_just_died.py).
