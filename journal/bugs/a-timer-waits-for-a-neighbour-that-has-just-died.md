# A timer waits for a neighbour that has just died

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A feeder's timed cut comes over a second late if a neighbour's gateway dies just before the timer ends.

**Cause,** by that engineer's account. The timer counts only as far as that neighbour's last frame, until it is given up.

**Fix.** Open.

**Test.** The story [`a_timer_waits_for_a_neighbour_that_has_just_died`](../../testbed/checks/bugs/tests/teams/a_timer_waits_for_a_neighbour_that_has_just_died.py).
