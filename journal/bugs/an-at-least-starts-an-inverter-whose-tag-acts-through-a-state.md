# An `--at-least` starts an inverter whose tag acts through a state

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With `next locked(I, 1) if tag(I)` and a limit that reads `locked`, an `--at-least 4` with no `--yes` started the tagged inverter. Nothing was asked or said.

**Cause.** `restraints` in `crates/compile/reference/src/restraints.rs` drops live atoms, a state among them, and does not follow a fact through the rules that move a state.

**Fix.** Open.

**Test.** The story [`an_at_least_starts_an_inverter_whose_tag_acts_through_a_state`](../../testbed/checks/bugs/tests/core/an_at_least_starts_an_inverter_whose_tag_acts_through_a_state.py).
