# Retiring all keys cut off a gateway that had no work yet

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A running gateway, whose meter the program did not read yet, missed a rotation. `rotate retire --all` was saved with no word of it. The next program read that meter, and an inverter stayed in fail-safe.

**Cause.** `keys` in `crates/control/inspect/src/keys.rs` asks only the gateways that have a part in the plan, and `check_the_nodes` in `crates/cli/poletop/src/commands/rotate.rs` does not name the others.

**Fix.** Open.

**Test.** The story `retiring_all_keys_cuts_off_a_gateway_that_has_no_work_yet`.
