# One bad folder stopped every gateway of a process

**How it showed.** A slip in one `gateway.toml` was shrugged off until the next restart. Then no gateway of the process started.

**Found by** a tester.

**Cause.** The first error ended the process.

**Fix.** A gateway that cannot start is logged, and tried again each second. The process exits only if none can start.

**Cost.** None.

**Test.** `a_gateway_that_cannot_start_stops_no_other_of_its_process_and_starts_once_it_is_mended`. The first case now passes.
