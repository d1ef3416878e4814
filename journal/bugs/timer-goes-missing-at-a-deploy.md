# A timer goes missing if a deploy comes just after its new atom has begun

**How it showed.** A timer had ended, and a deploy raised its threshold 0.3 s after the voltage had passed the new one. The inverter went from the old cut of 3 to the old plan's
fail-safe of 1, at once to the new plan's of 0, and some 3 s later to 0 by rule. That came with 2 of 8 lucks, and with [5 of 10 seeds](../bounds-from-one-draw.md).

**Cause,** by our reading. The old plan's last answer rests on calm readings from before the new atom began, and the new plan's past is of the new atom alone.
Nobody has seen either hold in between, so the timer is [blind](../missing-timers.md). It is never false, and no write is looser than the cut. But nothing had failed, so the fail-safe is needless.

**Fix.** Both plans' answers now come [in one frame](../one-edge-for-all-plans.md), from the same readings. A gateway with a timer hears the old plan's first.

**Test.** `a_deploy_just_after_a_timers_new_atom_has_begun_costs_no_failsafe`. `a_timer_that_has_ended_stays_so_or_fails_safe_if_its_new_atom_has_only_just_begun` checks each write.
