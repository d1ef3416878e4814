# A lift starts a tagged inverter that is on the move

**Found by** a tester (a model) who wrote none of the code, with [the check `stops`](../drawn-stops.md). Suggested rank: 1.

**How it showed.** Under a stop, an inverter's gateway was down or cut off. The inverter was moved, then tagged, and the stop was lifted. The old gateway came back, and wrote the old fail-safe of 1 kW as it let go. That stood until the new gateway wrote, which was 95 s in the first case. An override on the inverter or on its new bus, and a tag on that bus, are passed by in the same way. It shows only if the old gateway still has some other output.

**Cause,** by reading. What is saved after a move goes only to the new gateway, but the lift goes to both. `Lifted::is_needed` (`crates/edge/gateway/src/lifts.rs`) does not wait for a device that is leaving, and `Port::let_go` (`outputs/rights.rs`) then writes the fail-safe of the last assignment, with no bound.

**Fix.** No lift frees an output that has left its gateway's assignment. It keeps its stop and its upper bounds, and so does the fail-safe that the disk lists for it.

**Cost.** Such a device stays stopped until its new gateway writes. One that has left the grid under a stop stays so. A device that leaves could keep the bounds that it had until it has been let go.

**Test.** The story `a_lift_starts_a_tagged_inverter_that_is_on_the_move`, in `testbed/checks/bugs`.
