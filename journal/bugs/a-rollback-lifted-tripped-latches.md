# A rollback of a large removal lifted tripped latches

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An `inverter.csv` that had been cut short was deployed, and rolled back ten seconds later. Of 1,600 tripped inverters, 550 to 900 came back at full power.

**Cause.** Once over 1,000 removed devices had rows, the keepers forgot all but 500.

**Fix.** They forget only devices that are in none of the grid models which a rollback could return to, and still keep the last 500 of those. Reading the older models is a chore, done once for each set of them, and only when there are too many rows.

**Cost.** The keepers may hold the rows of three grid models' devices.

**Tests.** The story `a_rollback_of_a_large_removal_lifts_tripped_latches`, and `removed_devices_are_remembered_while_a_rollback_could_bring_them_back_and_then_only_the_last_few_hundred`.
That takes the place of a test which demanded the loss.
