# An old disk raises a limit that it can read back

**How it showed.** A gateway restarted with a disk from before two overrides, and reached no controller. It raised a socket client's limit from 0 to 5 kW, and a model 704's from 3.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only the Modbus writer looks at what a fail-safe must spare. And `Control::stays_below` wants a timer of 0, which an inverter that has reverted does not show.

**Not fixed.** The story `old_disk_raises_a_limit_that_it_can_read_back` shows it.
