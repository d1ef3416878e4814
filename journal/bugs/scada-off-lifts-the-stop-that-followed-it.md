# A SCADA off lifted the stop that followed it

**How it showed.** An IEC 104 master sent a setpoint, an off and then a stop, while the outstation was paused for 0.7 s. All were confirmed, and the inverters ran.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Commands that came in one read had the same time. The stop overtook the off, as it is meant to, and the off then did not count as the earlier.

**Fix.** Each command of a connection has a later time than the one before it, so the off is refused as overtaken.

**Test.** `an_off_does_not_lift_the_stop_that_followed_it_in_the_same_read`, and the story `scada_off_lifts_the_stop_that_followed_it`, in `testbed/checks/bugs`.
