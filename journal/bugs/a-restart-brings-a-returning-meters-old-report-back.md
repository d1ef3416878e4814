# A restart brings a returning meter's old report back

Found by a tester (a model) who wrote none of the code.

**How it showed.** A slow meter reported 1.0 pu at one gateway, was moved, and reported 1.1 pu at another. The first gateway restarted, and its driver sent its last report again with its true time, as the manual asks. The meter was moved back, and the feeder had full power by rule on the older report.

**Cause.** `Wiring::left` (`crates/edge/gateway/src/wiring.rs`) is only in memory, and `forget_samples` (`sensors.rs`) goes by when a sample arrived. A gateway that has no note of the device leaving takes any sample for its meter's newest.

**Fix.** Any device that comes after a start's first assignment may have left just before that start. No sample that was taken before its device left counts, whenever it arrives.

**Cost.** A deploy that begins to read a slow meter cannot use a report from before its gateway started.

**Still open.** The note is not stored. So a gateway that restarts after the meter is back, and before it has reported there, believes its driver's old report.

**Story.** [`a_restart_brings_a_returning_meters_old_report_back`](../../testbed/checks/bugs/tests/teams/a_restart_brings_a_returning_meters_old_report_back.py)
