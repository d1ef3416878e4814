# An old disk undid a stop at a limit that was dropped or declared `hold`

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O11 of the list of a79917ef. The gateway wrote the old program's fail-safe, and left it there when the stop arrived.

**Cause.** Two guards applied only to outputs that are still leased: the wait for the overrides that a permit lists, and the ban on raising a limit
without a permit.

**Fix.** Both apply to every output.

**Test.** `an_old_disks_failsafe_undoes_no_stop_at_a_limit_that_has_been_dropped_or_declared_hold`.

**Cost.** A `hold` output too now waits for the listed overrides after a start.
