# An old disk raises a limit that it can read back

**How it showed.** A gateway restarted with a disk from before two overrides, and reached no controller. It raised a socket client's limit from 0 to 5 kW, and a model 704's from 3.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only the Modbus writer looks at what a fail-safe must spare. And `Control::stays_below` wants a timer of 0, which an inverter that has reverted does not show.

**Fix.** The socket withholds such a write while its client reads a lower limit back, and sends it once that is no longer so. A client that has just connected has 1 s to say. A SunSpec value also stays if it is the inverter's own reversion value.

**Tests.** `a_failsafe_that_must_not_raise_a_limit_is_withheld_while_the_client_reads_a_lower_one`, and the story `old_disk_raises_a_limit_that_it_can_read_back`.

**Cost.** While its gateway has no permit, a new client that reads nothing back gets the fail-safe of a `limit` up to 1 s later.
