# Silence cleared the alarm of an inverter that could not be written

**How it showed.** Its gateway died, and the alarm cleared with the tagged inverter at 8 kW. This came in with that alarm.

**Found by** a tester (a model) who wrote none of the code, on `cedf4751`.

**Cause.** A presumed fail-safe counted as proof that it could be written.

**Fix.** That alarm is not cleared while any setpoint of its feeder is only presumed.

**Test.** `an_inverter_that_cannot_be_written_stays_an_alarm_while_its_gateway_is_silent`, and the story `silence_clears_the_alarm_of_an_unwritten_inverter`.
