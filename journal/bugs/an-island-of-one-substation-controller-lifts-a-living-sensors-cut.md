# An island of one substation controller lifts a living sensor's cut

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A gateway that can reach only a cut-off substation controller gives full power by rule during a living neighbour's over-voltage.

**Cause,** by that engineer's account. A substation controller may give gateways up on its own word (`crates/edge/protocol/src/host/witnesses.rs`).

**Fix.** Its own word counts as half of the hosts do: only while most of the other children answer. Otherwise it must hear a twin, a keeper or another substation controller.

**Cost.** One that is cut off from all controllers, and has lost most of a site's gateways, loosens nothing for want of them.

**Test.** The story [`an_island_of_one_substation_controller_lifts_a_living_sensors_cut`](../../testbed/checks/bugs/tests/core/an_island_of_one_substation_controller_lifts_a_living_sensors_cut.py).
