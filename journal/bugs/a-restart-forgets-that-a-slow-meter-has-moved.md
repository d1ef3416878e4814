# A restart forgets that a slow meter has moved

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A meter is wired to two gateways, and only the first has its report of an over-voltage. It moves to the second, which then restarts and is sent the older report again. Every inverter gets full power by rule, which breaks Q19.

**Cause.** A gateway keeps the time at which a meter came only in memory, and doubts no device of a start's first assignment.

**Fix.** When a meter comes with a report in doubt, the gateway leaves [a memo](../memos.md) of the time, which each start reads from its disk.

**Cost.** One row for such a meter. An empty disk still forgets.

**Test.** The story [`a_restart_forgets_that_a_slow_meter_has_moved`](../../testbed/checks/bugs/tests/teams/a_restart_forgets_that_a_slow_meter_has_moved.py).

**It is still open.** With that fix, the story fails in 8 runs of 8 on a504754b. The inverter gets its fail-safe, and a second later full power. That is not traced.
