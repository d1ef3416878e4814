# A bus's tag is confirmed while an unclaimed inverter runs

**Found by** a tester (a model) who wrote none of the code, with [the check `stops`](../drawn-stops.md). Suggested rank: 1.

**How it showed.** A named program has `limit(I, 0) if inverter(I, B, _), isolated(B)`, and claims only some inverters. `put isolated bus=b1 --wait` said "In force at 3 of 3 devices" and exited with 0, while the inverter on that bus ran at full power. It takes no fault. A tag on the inverter itself is rightly called NOT HELD.

**Cause,** by reading. `held_by` (`crates/control/inspect/src/touched.rs`) looks for unclaimed devices in the excerpt of the grid around the changed rows. Where the planner divides the program by inverter, a fact of a bus is shared by every piece. `Pieces::locate` then gives no id, so the excerpt has no inverter. With one more rule that ties a bus's inverters together, the same command exits with 4.

**Fix.** The excerpt also takes in the devices that the rows [bear on](put-wait-for-a-buses-tag-fails-for-a-dead-neighbour.md). If those cannot be told and it has none, the whole grid is run.

**Test.** The story `a_buses_tag_is_confirmed_while_an_unclaimed_inverter_runs`, in `testbed/checks/bugs`.
