# Splitting a program lifts a latch that is not kept

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** Moving rules into a named program and removing `main` lifts a tripped latch that is not `kept`, and the inverter gets full power.

**Cause,** by that engineer's account. The keepers have no copy of such a state, so they cannot refuse the removal.

**Fix.** When a state's namesake begins at a gateway and differs from it, the gateway leaves [a memo](../memos.md) until the two first agree. The keepers refuse the removal while they have one.

**Cost.** Two words to the keepers for each device that had tripped. A removal within about half a second of the deploy comes before the memo.

**Test.** The story [`splitting_a_program_lifts_a_latch_that_is_not_kept`](../../testbed/checks/bugs/tests/teams/splitting_a_program_lifts_a_latch_that_is_not_kept.py).
