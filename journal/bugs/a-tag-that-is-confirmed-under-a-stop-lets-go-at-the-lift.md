# A tag that is confirmed under a stop lets go at the lift

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under a stop, `put tag --wait` for an inverter that the tag's program does not claim said "In force" and exited with 0. The lift then wrote it its full rating, with the tag still saved. With no stop the command exits with 4.

**Cause.** `reach` in `crates/control/inspect/src/reach.rs` excuses an unclaimed device if its written value is as low, in case another program holds it. Here that value is the stop's.

**Fix.** A value that is an override's bound no longer shows that another program holds the device. So that a tag can still be confirmed under a stop, a device is excused if the same rows hold it as low in a program that does claim it.

**Cost.** One more analysis of the rows, only when some device is unclaimed. The lift still releases the inverter, and the `put` has said so.

**Test.** The story [`a_tag_that_is_confirmed_under_a_stop_lets_go_at_the_lift`](../../testbed/checks/bugs/tests/teams/a_tag_that_is_confirmed_under_a_stop_lets_go_at_the_lift.py).
