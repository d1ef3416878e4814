# A standby sent up only the newest plan

**Found by** the simulator, on a new draw of a test with a deploy every second.

**How it showed.** An inverter failed safe for 0.2 s amid deploys, in about one draw of 30.

**Cause.** A site whose only gateway has no outputs wants only the newest plan, and learns from its parent's answers that the scope still wants the old one. A standby that had just taken over had no such answer, so its frame had the new plan alone.
The root held that frame and not the first host's. The old plan then lacked a living gateway, while the new one still waited for another's assignment.

**Fix.** Below the root, a part also computes each plan that its children send named shares for. Sixty draws then passed.

**Cost.** Such a part goes on with an old plan for one more round.

**Test.** `sites_that_no_keeper_can_reach_have_each_plan_from_their_spares`, in its third draw.
