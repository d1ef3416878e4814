# `put --wait` confirms a tag that has yet to pass through a state

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With `next locked(I, 1) if tag(I)`, `put tag --wait` said "In force" and exited with 0 while an inverter that took no writes stayed at 4 kW. It shows by chance.

**Cause.** By reading: the new plan's first answer moves the state, and still gives the old limit, which the equipment has. `Output::verdict` in `crates/control/inspect/src/verdict.rs` calls every state `Seen`, and does not wait for an answer that rests on its new value.

**Fix.** If a state's rules read the changed fact, no device counts until 2 s after those states were first seen to follow the new plan. By then an answer that rests on their old values has expired.
To have each report say which states its answer rests on would be exact, but changes the protocol.

**Cost.** `--wait` takes 2 s longer for such a fact. Under a declared lease that is longer than 2 s, the wait is no proof.

**Test.** The story [`put_wait_confirms_a_tag_that_has_yet_to_pass_through_a_state`](../../testbed/checks/bugs/tests/core/put_wait_confirms_a_tag_that_has_yet_to_pass_through_a_state.py).
