# A restart hides an override from a driver that was away

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A driver that reads nothing back is away while `--at-most 1` reaches its gateway. The gateway restarts with no leader. The driver returns, is told only `ended`, and keeps its own fail-safe of 4 kW. That breaks Q102, and the build before `6d6d0756` wrote 1.

**Cause.** `only_ends_a_lease` takes an output that cannot be read to be within its bounds, unless the override has come since the start. But an override that is on disk need not have reached the driver.

**Fix.** Any override that holds the fail-safe at one of its bounds is written again, whether or not it came from the disk.

**Cost.** An old disk's can undo a stop at such a client, as before.

**Test.** The story [`a_restart_hides_an_override_from_a_driver_that_was_away`](../../testbed/checks/bugs/tests/equipment/a_restart_hides_an_override_from_a_driver_that_was_away.py).
