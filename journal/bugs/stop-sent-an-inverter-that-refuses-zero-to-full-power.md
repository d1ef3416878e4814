# The stop sent an inverter that refuses 0% to full power

**How it showed.** A model 123 inverter refused any limit under 5%, and the rules held it at 2 of 5 kW. The stop was rightly called contradicted, but within 2 s the inverter was at 5 kW, until the lift.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A device that refuses a value is written its fail-safe. An override bounds that too, so the driver had nothing that the inverter would take, and its timer ran out.

**Fix.** While an override's value and fail-safe are both refused, the output is given whichever is nearer of the last that it had, with no timer. That counts as no arrival, so the override stays contradicted, and its value is still tried each second.

**Cost.** If that is the last computed value, it outlasts its lease, on the side of the override. A gateway that starts under the stop knows of no such value.

**Tests.** `an_inverter_that_refuses_the_stop_keeps_its_failsafe_with_no_timer_to_end_that`, and the story `stop_sends_an_inverter_that_refuses_zero_to_full_power`.
