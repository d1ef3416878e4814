# A tag that a halted rule's totals overlook is confirmed

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A tag stops its feeder by way of a count, and makes the same rule divide by 0. The program is halted, and the count overlooks the tag. `put --wait` says that it is in force, at an inverter that has 2 kW. That breaks Q91.

**Cause.** `Touched` looks for overlooked rows only at first hand, and not through totals, which are what [the first step of a halt](../overlooking-a-change.md) hides them from.

**Fix.** `--wait` follows an overlooked row through totals too: to the devices that it bears on at first hand in any program, or to the whole group if there are none. So it still says nothing of the neighbours of a row that does both.

**Test.** The story [`a_tag_that_a_halted_rules_totals_overlook_is_confirmed`](../../testbed/checks/bugs/tests/teams/a_tag_that_a_halted_rules_totals_overlook_is_confirmed.py).
