# A gateway that distrusted its clock ignored its schedules in silence

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row A4 of the list of a79917ef. An inverter with an envelope of 0 ran at full power, and `status` was clean.

**Cause.** The gateway reported only its drivers' reasons for a missing reading.

**Fix.** It reports this one too, for each device whose schedule the program reads. `status`, `sites --troubled` and `why` show it, and the historian raises an alarm. The same goes for a device whose `clock` the program reads.

**Test.** The tester's script `untrusted_clock_is_silent`, and `a_gateway_that_distrusts_its_clock_is_an_alarm`.

**Cost.** None.
