# Another team's `fresh` invents a dead meter's energy

**Found by** a tester (a model) who wrote none of the code, with [the check `teams`](../drawn-teams.md). Suggested rank: 1.

**How it showed.** `main` read `power` five times a second. A limited key's program claimed an inverter, and read its `power` with `fresh 1 h`. The inverter went dead. The history and `report` went on crediting it with its last 8 kW, as metered, for all 25 s that were watched.
A bus's voltage is recorded in the same way, and `watch voltage` lists it in no doubt, even if that program reads only other columns.

**Cause,** by reading. `sum_up` (`crates/edge/gateway/src/sensors.rs`) counts a sample until `expires`, which is the longest shelf life that any program gives it. So it would last for the hour.

**Fix.** The history counts a quick sensor's sample for the shortest life that any program gives it. A slow meter's still counts for the longest, so that a program which needs it quicker cannot leave gaps in its record.

**Left.** If only the other team reads the sensor, its `fresh` decides. And `watch` lists a sample for as long as any program counts it.

**Test.** The story `another_teams_fresh_invents_a_dead_meters_energy`, in `testbed/checks/bugs`.
