# A `hold` command to a SunSpec inverter that answers "acknowledge" was left half written

**How it showed.** An inverter that is written point by point answered the write of its limit with exception 5, and carried it out. Its switch was never written, so it stayed at full power.

**Found by** a tester.

**Cause.** That answer put the whole command in doubt for 30 s, until the output showed it. It could not, since the doubt held back the other steps.

**Fix.** The doubt also ends when the device shows the step that raised it.

**Cost.** None.

**Test.** `a_command_of_several_steps_goes_on_once_an_acknowledged_step_shows`.
