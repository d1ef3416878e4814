# A tag is called in force at a battery that an override charges

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `--at-most=-5`, `put tag --wait` said "In force at 1 of 1 device" and exited with 0, beside its own warning that the override overrules the tag. The battery went on charging at 5 kW.

**Cause.** `Output::verdict` in `crates/control/inspect/src/verdict.rs` gives `Overridden` only on the side that the `take` does not prefer, and takes no `take` for `min`. So a lower value is never an overruling.

**Fix.** For any output but `limit`, an override also overrules the rules if it takes the value further from 0, or across it. A cut towards 0 does not, or no change could be confirmed under a stop.
Reading this showed the same mistake for named programs: a gateway reported their merged command after the override had bounded it, so that it never seemed overruled. It now reports what the claims come to.

**Cost.** None.

**Test.** The story [`a_tag_is_called_in_force_at_a_battery_that_an_override_charges`](../../testbed/checks/bugs/tests/core/a_tag_is_called_in_force_at_a_battery_that_an_override_charges.py).
The story `a_named_programs_tag_is_called_in_force_under_an_at_least` shows the second mistake.
