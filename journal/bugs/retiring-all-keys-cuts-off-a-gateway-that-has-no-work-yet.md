# Retiring all keys cut off a gateway that had no work yet

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A running gateway, whose meter the program did not read yet, missed a rotation. `rotate retire --all` was saved with no word of it. The next program read that meter, and an inverter stayed in fail-safe.

**Cause.** `keys` in `crates/control/inspect/src/keys.rs` asks only the gateways that have a part in the plan, and `check_the_nodes` in `crates/cli/poletop/src/commands/rotate.rs` does not name the others.

**Fix.** `keys` also asks each controller for the gateways that its rows could have and the plan does not use. Those that answer are listed as any other.

**Cost.** One more round of questions for `rotate retire`. An idle gateway that is switched off is still not named: any row may have a gateway, so the keepers cannot tell it from one that was never installed.

**Test.** The story `retiring_all_keys_cuts_off_a_gateway_that_has_no_work_yet`.
