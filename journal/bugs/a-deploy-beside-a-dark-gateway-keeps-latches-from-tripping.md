# A deploy beside a dark gateway keeps latches from tripping

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 3 min`, one gateway with a normal `optional` voltage was out of reach, and a deploy moved a threshold. A healthy bus then went to 1.1 pu. For the 15 s that were watched no latch tripped and no `hold` command was given, and its inverter kept 10 kW by rule. A `grid put`, a tag in a program with a timer, and a restart of every controller each did the same. Release 0.6.0 trips in 0.3 s.

**Cause.** The new tree has no frame of that gateway, but is told for how long the old one counts (`hear_of_a_frame` in `crates/edge/protocol/src/host/living.rs`, and `Fullest`). So its answers lack the living. On those, `Whole::doubt` (`crates/edge/gateway/src/whole.rs`) lets only a leased output with a `take` tighten. States and `hold` outputs stand still, and the limit is renewed on the untripped latch.

**Fix.** [A trip and a tightening are let through](a-dark-gateway-kept-latches-from-tripping.md).

**Story.** [`a_deploy_beside_a_dark_gateway_keeps_latches_from_tripping`](../../testbed/checks/bugs/tests/teams/a_deploy_beside_a_dark_gateway_keeps_latches_from_tripping.py)
