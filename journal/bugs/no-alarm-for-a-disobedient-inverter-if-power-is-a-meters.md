# If `power` is declared for meters, an inverter over its limit raises no alarm

**How it showed.** 4 kW under a limit of 1 raised nothing in 40 s.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. An input of that name on any table counts as the inverters', and the historian has one table for each name.

**Fix.** The keepers give the usual readings unless the program has them at the same devices. The historian and the console take a feeder's output from the inverters' table, and no longer from its meters'.

**Test.** `the_usual_readings_are_watched_though_the_program_has_their_names_at_other_devices`, and the story `no_alarm_for_a_disobedient_inverter_if_power_is_a_meters`, in `testbed/checks/bugs`.
