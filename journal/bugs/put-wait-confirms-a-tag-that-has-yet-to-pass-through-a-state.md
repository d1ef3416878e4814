# `put --wait` confirms a tag that has yet to pass through a state

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With `next locked(I, 1) if tag(I)`, `put tag --wait` said "In force" and exited with 0 while an inverter that took no writes stayed at 4 kW. It shows by chance.

**Cause.** By reading: the new plan's first answer moves the state, and still gives the old limit, which the equipment has. `Output::verdict` in `crates/control/inspect/src/verdict.rs` calls every state `Seen`, and does not wait for an answer that rests on its new value.

**Fix.** Open.

**Test.** The story [`put_wait_confirms_a_tag_that_has_yet_to_pass_through_a_state`](../../testbed/checks/bugs/tests/core/put_wait_confirms_a_tag_that_has_yet_to_pass_through_a_state.py).
