# An ended timer forgave a real dip

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A gateway was paused, its timer's atom was false once, and a fact changed. On resuming, the device got full power with no wait.

**Cause.** The fix of row V5 forgave every dip from before the new plan came to the gateway. The old plan had watched only until the pause.

**Fix.** A dip is forgiven only up to when the old atom was last seen to hold.

**Tests.** The story `an_ended_timer_ignores_a_dip_from_just_before_a_change`. **Cost.** None.
