# A timer goes missing if a deploy comes just after its new atom has begun

**Open.**

**How it showed.** A timer had ended, and a deploy raised its threshold 0.3 s after the voltage had passed the new one. The inverter went from the old cut of 3 to the old plan's
fail-safe of 1, at once to the new plan's of 0, and some 3 s later to 0 by rule. That came with 2 of 8 lucks, and with [5 of 10 seeds](../bounds-from-one-draw.md).

**Cause,** by our reading. The old plan's last answer rests on calm readings from before the new atom began, and the new plan's past is of the new atom alone.
Nobody has seen either hold in between, so the timer is [blind](../missing-timers.md). It is never false, and no write is looser than the cut. But nothing had failed, so the fail-safe is needless.

**A cure, not tried.** The gateway could ask the old plan for younger readings, and keep the timer on that plan until they have come. That would add a wait to the change of plans.

**Test.** `known_issue_a_deploy_just_after_a_timers_new_atom_has_begun_costs_no_failsafe`. `a_timer_that_has_ended_stays_so_or_fails_safe_if_its_new_atom_has_only_just_begun` checks each write.
