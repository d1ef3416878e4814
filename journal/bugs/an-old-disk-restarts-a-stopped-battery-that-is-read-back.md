# An old disk restarts a stopped battery that is read back

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A gateway started, with its controllers down, from a disk that had a loose `--at-most 8` and not the later stop. It wrote the fail-safe of 2 kW to a battery whose driver read back 0. docs/overrides.md allows that only at equipment that cannot be read back.

**Cause.** `only_ends_a_lease` in `crates/edge/drivers/src/socket/client.rs` gives way to any override on the disk, even one that the device is within. `end_lease` in `crates/edge/drivers/src/lib.rs` spares a lower value only for `limit`.

**Fix.** An override on the disk forces the write only if it leaves one value, or the client reads back a value beyond it, or has read nothing back a second after it connected. Otherwise the client is sent `ended`, once.

**Cost.** Under such an override, a client that reads nothing back gets its write a second later.

**Test.** The story [`an_old_disk_restarts_a_stopped_battery_that_is_read_back`](../../testbed/checks/bugs/tests/core/an_old_disk_restarts_a_stopped_battery_that_is_read_back.py).
