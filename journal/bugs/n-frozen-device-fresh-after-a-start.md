# With `steady_ms`, a device that had long been frozen gave fresh readings at each start of its gateway

**How it showed.** A meter had been frozen for 10 s. Its gateway restarted, and a setpoint was computed from those registers for 2.3 s.

**Found by** a tester.

**Cause.** The first poll counted as a change.

**Fix.** It does not. A steady device is believed only after a change that the driver has seen.

Another tester found the same after an outage of the link, in which the registers had moved once. So `steady_ms` counts from the poll before a change: `a_change_that_may_have_come_early_in_an_outage_is_not_fresh_after_it`.

**Cost.** After a start, such a device has no readings until its registers move, which may take as long as its `steady_ms`. One whose registers never move is never read.

**Test.** `a_steady_device_is_believed_for_a_while_after_a_change_and_not_before_one`. The tester's case now passes.
