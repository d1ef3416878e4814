# A limit that always reads 0 was not sent the stop

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O1 of the list of a79917ef. An inverter whose `WMaxLimPct` always reads 0 kept 2 kW under a stop that it was said to have
confirmed.

**Cause.** Both Modbus drivers skipped a write if the register showed the value.

**Fix.** Until a register has been seen to move, a leased value is written if it is not the last that was sent. So is a first value of 0, unless the
device produces nothing and has no override. A register that has never moved, though the device has acknowledged another value, counts as
*acknowledged* and not as *seen*. The first draft trusted no register, and `curtailment_drives_stock_inverters_through_faults` caught it writing a
fail-safe to an inverter that had reverted by itself.

**Test.** `a_limit_that_always_reads_zero_is_sent_the_stop_and_proves_nothing`.

**Cost.** One more write at each start, to such an output.
