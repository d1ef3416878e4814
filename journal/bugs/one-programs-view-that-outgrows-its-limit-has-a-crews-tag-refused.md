# One program's view that outgrows its limit has a crew's tag refused

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A crew's tag is refused because a view in a limited key's program would outgrow its limit, and the inverter runs on.

**Cause,** by that engineer's account. Halting a program ignores the faults of its bindings, but its views are still worked out.

**Fix.** The rule that is blamed [overlooks the change](../overlooking-a-change.md), so any fault that a change of facts brings can be halted.

**Test.** The story [`one_programs_view_that_outgrows_its_limit_has_a_crews_tag_refused`](../../testbed/checks/bugs/tests/teams/one_programs_view_that_outgrows_its_limit_has_a_crews_tag_refused.py).
