# A deploy that was waiting for a majority restarted a battery under a stop

A tester (a model) who wrote none of the code found it. A deploy that declared `stop none` was logged just as two keepers paused. A stop was then passed on and confirmed. When the keepers came back the deploy was saved, and the battery discharged. Another tester did the same with a restore on empty keepers.

**Cause.** Only the keepers guarded a stop's bounds, by refusing changes. They cannot refuse one that is logged already, one that is saved by keepers who do not know of the stop, or the end of a lifetime.

**Fix.** A stop now bears the last revision that its keeper knew to be saved. Once an output is in service under it, the gateway takes only narrower bounds from any later plan, and keeps the old ones on its disk until the lift. [The decision](../stop-bounds-at-the-gateway.md) has the other designs.

**Cost.** The gateway's file has format 6. Keepers at different revisions pass one stop on as different pieces. A gateway whose disk is lost, or a device that moves, takes the newest plan's bounds. An island that has missed a change of `stop` keeps the older bounds until the lift, if its slice has changed again under the stop.

**Test.** The story `a_deploy_that_awaits_a_majority_restarts_a_battery_under_a_stop`, and `only_a_plan_that_was_saved_before_a_stop_widens_or_moves_its_bounds`.
