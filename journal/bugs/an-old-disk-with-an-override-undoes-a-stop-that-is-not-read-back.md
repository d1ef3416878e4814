# An old disk with an override undoes a stop that is not read back

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A gateway that starts from an old disk with a loose override writes its fail-safe to a stopped inverter that reads nothing back.

**Cause,** by that engineer's account. `only_ends_a_lease` in `crates/edge/drivers/src/socket/client.rs` gives way to any override on the disk.

**Fix.** Only an override that holds the fail-safe at one of its bounds needs the write. Under any other, the client is told that its lease has ended.

**Cost.** None. An old disk's override that is tighter than the fail-safe is still written, which the open story `an_old_disks_tight_override_undoes_a_stop_that_is_not_read_back` shows. Sparing that too hid an override from a client that had missed it, so it was undone. The disk would have to say which overrides have been delivered.

**Test.** The story [`an_old_disk_with_an_override_undoes_a_stop_that_is_not_read_back`](../../testbed/checks/bugs/tests/core/an_old_disk_with_an_override_undoes_a_stop_that_is_not_read_back.py).
