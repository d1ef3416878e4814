# Put wait for a bus's tag fails for a dead neighbour

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** `put --wait` of a tag on a bus exits with 4 for the sake of a dead gateway's inverter that the tag cannot affect.

**Cause,** by that engineer's account. `--wait` narrows to the named devices only if the fact's first column is the output's own device.

**Fix.** `bearing.rs` of the inspector follows the rows' ids through the rules and the grid's tables, to the devices that they can bear on. It replaces the test of the first column. A recursion or a total over the grid still takes in every device whose plan changed.

**Test.** The story [`put_wait_for_a_buses_tag_fails_for_a_dead_neighbour`](../../testbed/checks/bugs/tests/teams/put_wait_for_a_buses_tag_fails_for_a_dead_neighbour.py). The Rust test is `a_row_bears_only_on_the_devices_that_some_rule_takes_it_to`.
