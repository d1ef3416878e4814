# A deploy takes back a timer that has just ended

Found by a tester (a model) who wrote none of the code, with [the check of memory](../the-check-of-memory.md).

**How it showed.** With no fault, a timer cut an inverter to 0. About 180 ms later, the plan of a deploy that took another inverter from that gateway wrote 0 with the declared fail-safe, then 10 kW by rule, and 10 to 20 ms later 0 again. A timer that had ended a tick earlier stayed. About one deploy in eight that is aimed at that moment shows it, and two seeds did by chance.

**Cause.** Not traced. The write of 0 with the looser fail-safe shows that the timer itself goes back from its end. Probably the new plan's first answer dates the start of the spell a little later. `lengthen_spell` (`crates/edge/gateway/src/states/timer.rs`) then moves `jumped` forward, and `follow_spell` counts a second less. A simpler grid, with one timer for each inverter, did not show it in about 50 tries.

**Fix.** Open.

**Story.** [`a_deploy_takes_back_a_timer_that_has_just_ended`](../../testbed/checks/bugs/tests/core/a_deploy_takes_back_a_timer_that_has_just_ended.py)
