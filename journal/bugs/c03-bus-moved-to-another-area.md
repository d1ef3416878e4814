# C3: a bus that was given to another area was never served

**How it showed.** A deploy gave a bus to a controller of another area. Its whole feeder stayed in fail-safe.

**Found by** a review.

**Cause.** The gateway asked only its old hosts and its contacts, and none of them kept its new slice.

**Fix.** A gateway for which no controller that it knows has an assignment asks the keepers, and its [permit](e04-lost-disk-repeats-versions.md) names
its hosts. The plant now lets a gateway reach each area that any grid model puts its devices in.

**Cost.** An idle gateway asks for 3 s in every 20, and the leader does not answer unless there is news. The gateway must be able to reach its new
area.

**Test.** `a_bus_that_is_given_to_a_controller_of_another_area_is_served_there` in the simulator. The first case now passes.
