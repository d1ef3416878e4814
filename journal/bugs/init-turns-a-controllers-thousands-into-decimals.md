# `init` turned a controller's thousands into decimals

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A controller.csv with semicolons had `1.500` in a column of numbers. `check` on that folder refused it, since the point may group thousands. But `init` accepted it, and the deploy of `cluster/grid` gave a limit of 1.5 kW with no warning.

**Cause.** `with_addresses` in `crates/control/setup/src/init/mod.rs` writes the file again with commas, so the check for doubtful points no longer applies. By reading, `with_addresses_of` in `keeper/src/job/restoring.rs` and `describe_controllers` do the same, and `number` in `setup/src/init/equipment.rs` reads `write_gap_ms` and `nominal_v` with no such check.

**Fix.** `Sheet::with_records` writes another edition of a file with its semicolons, and all three places use it. `init` refuses a doubtful point in the equipment's own numbers.

**Cost.** `cluster/grid/controller.csv` has semicolons if its source has. Only `with_addresses` has a test of its own.

**Test.** The story `init_turns_a_controllers_thousands_into_decimals`.
