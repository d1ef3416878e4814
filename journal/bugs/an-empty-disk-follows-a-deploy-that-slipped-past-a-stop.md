# An empty disk follows a deploy that slipped past a stop

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** After a deploy has slipped past a stop, a gateway that loses its disk restarts its battery under that stop.

**Cause,** by that engineer's account. Only the gateway's disk has the bounds that the stop had when it was given.

**Fix.** The bounds that a gateway keeps against its plan are [a memo](../memos.md), in place of a field of its disk.

**Cost.** None until a deploy slips past a stop.

**Test.** The story [`an_empty_disk_follows_a_deploy_that_slipped_past_a_stop`](../../testbed/checks/bugs/tests/storm/an_empty_disk_follows_a_deploy_that_slipped_past_a_stop.py).
