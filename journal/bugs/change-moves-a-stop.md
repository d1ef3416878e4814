# A rollback or a deploy took an output out of a stop

A tester (a model) who wrote none of the code found it. Under a stop, a rollback that dropped `stop 1` closed a contactor, and a deploy that declared `limit` as `hold` left a restarted inverter running.

**Cause.** The keepers compared only the bound furthest from 0, and took any move towards 0 for a tightening. They left `limit` out, and looked at all only if the kind of change and a pattern in the program said that it could matter.

**Fix.** Under a stop, every deploy and every fact is judged by comparing each device's bounds in the plans before and after. The new must lie within the old. A device whose table is renamed counts as the same. The patterns are deleted. A stop that a keeper has only passed on counts too. [The decision](../stop-bounds-and-overruling.md) has what was weighed.

**Cost.** Each fact under a stop now compares the slices that it changes. A deploy under a stop no longer compiles the old plan from nothing. A change that was compiled just as a stop came is compiled again. `stop 2` can no longer become `stop 1` under a stop.

**Test.** The stories `a_rollback_reconnects_an_inverter_under_a_stop` and `a_deploy_takes_the_limit_out_of_a_stop`, and the keeper's `stopping` tests.
