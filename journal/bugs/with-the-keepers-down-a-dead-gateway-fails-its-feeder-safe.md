# With the keepers down, a dead gateway fails its feeder safe

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under the usual lease, the three substation controllers of an area were down, and its two poles ran. A gateway with an `optional` voltage died. An over-voltage at a healthy bus then gave a switch no command, and after it the feeder stayed at its fail-safe for the 11 s that were watched. Release 0.6.0 opens the switch, and ends the cut at once.

**Cause.** `find_witnesses` (`crates/edge/protocol/src/host/witnesses.rs`) needs most of the hosts or a substation controller, and two poles are not enough. So `doubted_until` (`living.rs`) has no end, every answer lacks the living, and `Whole::doubt` (`crates/edge/gateway/src/whole.rs`) gives a `hold` output nothing.

**Fix.** Half of a site's hosts may give a gateway up, if most of its other children answer (c4aafc5c).

**Story.** [`with_the_keepers_down_a_dead_gateway_fails_its_feeder_safe`](../../testbed/checks/bugs/tests/teams/with_the_keepers_down_a_dead_gateway_fails_its_feeder_safe.py)
