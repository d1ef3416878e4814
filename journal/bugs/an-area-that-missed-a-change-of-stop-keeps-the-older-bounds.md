# An area that missed a change of stop keeps the older bounds

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A battery in an area that missed a change from `stop 2` to `stop 0` discharges 2 kW under the stop, even after the area has caught up.

**Cause,** by that engineer's account. A gateway keeps a stop's bounds against every plan that was saved after the stop, and never sees the one that was saved just before it.

**Fix.** Every assignment lists the last deploy that changed each output's `stop`, among the drops of states. A gateway that missed one from before the stop takes the new bounds.

**Cost.** About 12 bytes in each assignment for each output whose `stop` has ever changed.

**Test.** The story [`an_area_that_missed_a_change_of_stop_keeps_the_older_bounds`](../../testbed/checks/bugs/tests/core/an_area_that_missed_a_change_of_stop_keeps_the_older_bounds.py).
