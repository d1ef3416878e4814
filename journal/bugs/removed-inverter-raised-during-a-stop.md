# A removed inverter was raised during a stop

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O8 of the list of a79917ef. An inverter left `gateway.toml` while it was out of reach. When it answered again, under a later
stop, it was written 5 kW.

**Cause.** What it was owed was fixed by the first write after its removal.

**Fix.** Until it has taken that, it follows each later write, with its bounds and any ban on raising.

**Test.** `the_failsafe_that_removed_equipment_is_owed_follows_a_later_stop`.

**Cost.** None.
