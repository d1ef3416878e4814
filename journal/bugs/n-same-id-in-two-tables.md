# `watch` took an inverter's reading for that of a bus with the same id

**How it showed.** Bus `4` was at 1.08 pu and inverter `4` reported 1.01. Control curtailed, and `watch` and SCADA showed 1.01 for the bus.

**Found by** a tester.

**Cause.** A gateway's report named a device by its id alone.

**Fix.** The report names the table too.

**Cost.** A report has a few more bytes for each input, so gateways, controllers and keepers must be upgraded together.

**Test.** `a_reading_of_another_table_with_the_same_id_is_not_taken_for_the_buss`. The first case says OK.
