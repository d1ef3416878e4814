# A logger that has lost its inverter confirms the stop

**How it showed.** `status` said that a device's registers stood still. The stop was confirmed all the same, while the inverter had no limit.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A poll's power and read-back count as evidence before it is known whether the registers are frozen.

**Not fixed.** The story `stop_is_confirmed_by_a_logger_that_has_lost_its_inverter` shows it.
