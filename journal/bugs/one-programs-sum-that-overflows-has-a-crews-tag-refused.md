# One program's sum that overflows has a crew's tag refused

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A crew's tag is refused because a sum in a limited key's program would overflow, and the inverter runs on.

**Cause,** by that engineer's account. Halting a program ignores the faults of its bindings, but not those of its sums.

**Fix.** The rule that is blamed [overlooks the change](../overlooking-a-change.md), so any fault that a change of facts brings can be halted.

**Test.** The story [`one_programs_sum_that_overflows_has_a_crews_tag_refused`](../../testbed/checks/bugs/tests/teams/one_programs_sum_that_overflows_has_a_crews_tag_refused.py). The Rust test is `whatever_a_tag_breaks_it_is_saved_and_holds_its_inverter_even_in_the_program_that_it_halts`.
