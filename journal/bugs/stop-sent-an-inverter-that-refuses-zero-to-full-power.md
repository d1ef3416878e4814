# The stop sent an inverter that refuses 0% to full power

**How it showed.** A model 123 inverter refused any limit under 5%, and the rules held it at 2 of 5 kW. The stop was rightly called contradicted, but within 2 s the inverter was at 5 kW, until the lift.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A device that refuses a value is written its fail-safe. An override bounds that too, so the driver had nothing that the inverter would take, and its timer ran out.

**Fix.** While an override's value and fail-safe are both refused, the output is given whichever of the last that it had is less far beyond the override, with no timer. That counts as no arrival, so the override stays contradicted, and its value is still tried each second.

**A regression.** A second tester (a model) had an inverter refuse everything for a moment as the stop came. That ruled its fail-safe out, so it was raised from there to its old computed value. Now only exception 3 rules a value out, and none is sent that is further beyond the override than what the device holds. The story `stop_has_a_busy_inverter_written_its_old_value` shows it.

**Cost.** If that is the last computed value, it outlasts its lease, on the side of the override. A gateway that starts under the stop knows of no such value.

**Tests.** `an_inverter_that_refuses_the_stop_keeps_its_failsafe_with_no_timer_to_end_that`, and the story `stop_sends_an_inverter_that_refuses_zero_to_full_power`.
