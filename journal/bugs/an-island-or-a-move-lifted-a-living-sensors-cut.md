# An island, or a move, lifted a living sensor's cut

**Found by** a tester (a model) who wrote none of the code. It is row G2 of the list of `d9c0dde5`.

**How it showed.** One gateway and one standby pole could reach only each other, and that gateway's inverter had full power through an over-voltage. And when a meter moved to a gateway that was paused for 0.9 s, its whole feeder did for a moment.

**Cause.** The pole called the other gateways in vain, and asked its twins in vain, and took both as evidence of death. In the move, both plans lacked the paused gateway. The old one lost nothing by that, so its answer was taken, and the new one then lacked no more than it.

**Fix.** A host takes no child for dead without [witnesses](../one-budget-of-time.md#witnesses). An output believes no new plan that lacks a gateway until it would have stopped hoping for that gateway. Answers of one tree are compared by which branches they lack, as well as by how many gateways.

**Cost.** A pole sends a few pings when a gateway has left two calls unanswered. A pole that is the last of its site's hosts, and hears no substation controller, loosens nothing for want of a gateway.

**Tests.** `a_host_takes_a_child_for_dead_only_if_it_hears_most_of_its_twins_or_a_substation_controller`, `an_answer_is_not_believed_to_lack_a_gateway_too_soon`, and the stories
`an_island_of_one_pole_lifts_a_living_sensors_cut` and `a_sensor_that_moves_to_a_hiccuping_gateway_lifts_the_cut`.
