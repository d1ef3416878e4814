# `why` asked a gateway through a host that could not reach it

**Found by** the project's own tests, in about one run of sixteen.

**How it showed.** With the link between a gateway and its first host broken, `why` said for good that it could not trace the setpoint.

**Cause.** A gateway's readings were asked for through the host that had used them. That host had them only from a twin's mirror.

**Fix.** The setpoint's own gateway is asked through the host that has just reached it. Any other gateway in the cut is still asked in the old way, so a neighbour's setpoint can stay untraced.

**Tests.** `a_gateway_that_only_a_standby_hears_is_not_silent`, which hung in 12 runs of 64 without the fix, and in none of 64 with it. **Cost.** None.
