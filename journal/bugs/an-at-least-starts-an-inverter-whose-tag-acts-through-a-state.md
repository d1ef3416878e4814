# An `--at-least` starts an inverter whose tag acts through a state

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With `next locked(I, 1) if tag(I)` and a limit that reads `locked`, an `--at-least 4` with no `--yes` started the tagged inverter. Nothing was asked or said.

**Cause.** `restraints` in `crates/compile/reference/src/restraints.rs` drops live atoms, a state among them, and does not follow a fact through the rules that move a state.

**Fix.** The same analysis is run on the rules of each state that the output rests on, through any chain of states. If a fact's rows change what those rules give, it may hold any device, and the override asks.
To ask about every fact behind a state was rejected, since one open switch would then make every `--at-least` on a ramping program ask.

**Cost.** The question names the fact and no device. A fact is missed if all that it does to a state is to take a rule away, or if its rule gives a value that rests on readings and has no fixed bound.

**Test.** The story [`an_at_least_starts_an_inverter_whose_tag_acts_through_a_state`](../../testbed/checks/bugs/tests/core/an_at_least_starts_an_inverter_whose_tag_acts_through_a_state.py).
