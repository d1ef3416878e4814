# `why` asked a gateway through a host that could not reach it

**Found by** the project's own tests, in about one run of sixteen.

**How it showed.** With the link between a gateway and its first host broken, `why` said for good that it could not trace the setpoint.

**Cause.** A gateway's readings were asked for through the host that had used them. That host had them only from a twin's mirror.

**Fix.** The setpoint's own gateway is asked through the host that has just reached it. At first any other gateway in the cut was still asked in the old way, so a neighbour's setpoint was traced only by luck (row K65).
Now each is asked through a host that a survey has shown to reach it. Another site is surveyed only once one of its gateways has failed to answer, so a wide scope costs no more while all is well.

**Tests.** `a_gateway_that_only_a_standby_hears_is_not_silent`, which hung in 12 runs of 64 without the fix, and in none of 64 with it. `a_setpoint_is_traced_to_a_gateway_that_its_host_cannot_reach` fails without the second part. The share that is traced on harsh links was not measured again. **Cost.** None.
