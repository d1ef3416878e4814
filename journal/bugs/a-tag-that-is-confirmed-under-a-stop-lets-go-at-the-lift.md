# A tag that is confirmed under a stop lets go at the lift

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under a stop, `put tag --wait` for an inverter that the tag's program does not claim said "In force" and exited with 0. The lift then wrote it its full rating, with the tag still saved. With no stop the command exits with 4.

**Cause.** `reach` in `crates/control/inspect/src/reach.rs` excuses an unclaimed device if its written value is as low, in case another program holds it. Here that value is the stop's.

**Fix.** Open.

**Test.** The story [`a_tag_that_is_confirmed_under_a_stop_lets_go_at_the_lift`](../../testbed/checks/bugs/tests/teams/a_tag_that_is_confirmed_under_a_stop_lets_go_at_the_lift.py).
