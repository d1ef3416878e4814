# A slow meter that moves goes back to an older report

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A slow meter is moved to a gateway that missed its last report, and the feeder gets full power on the report from before the over-voltage.

**Cause,** by that engineer's account. The new gateway takes the last sample that it was given for the meter's newest ([a sample's times](../a-samples-times.md)).

**Fix.** The new gateway cannot tell whether it missed a report. So a slow sample from before its meter came is used, but marked as a living gateway's absence is: an output may stay or tighten, and otherwise fails safe. A device that the gateway's permit already named has not moved, so a deploy that begins to read it does not wait.

**Cost.** Nothing that depends on a moved meter loosens until it next reports. A device that moves with outputs of its own is still believed, since it would otherwise be in fail-safe for a whole period after every move.

**Test.** The story [`a_slow_meter_that_moves_goes_back_to_an_older_report`](../../testbed/checks/bugs/tests/teams/a_slow_meter_that_moves_goes_back_to_an_older_report.py).
