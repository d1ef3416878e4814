# A voltage beyond the program's declared range raised no alarm

**How it showed.** With `input voltage(bus; pu: 0.8..1.2) ... optional`, a bus at 0.85 pu raised the alarm, and one at 0.70 raised nothing.

**Found by** a tester.

**Cause.** The historian was given the voltages as the program has them, and for the program one that is out of its range is missing.

**Fix.** If the program gives `voltage` or `power` a range, the historian is also given the readings as they are, and its own alarms go by those.

**Cost.** With such a program the historian's look carries those readings twice. A sensor that reads nonsense raises a voltage alarm.

**Test.** `a_voltage_that_is_out_of_the_programs_range_is_given_to_those_who_ask` and `a_voltage_that_is_out_of_the_programs_range_is_still_the_feeders_lowest`.
