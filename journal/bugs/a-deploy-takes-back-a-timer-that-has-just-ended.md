# A deploy takes back a timer that has just ended

Found by a tester (a model) who wrote none of the code, with [the check of memory](../the-check-of-memory.md).

**How it showed.** With no fault, a timer cut an inverter to 0. About 180 ms later, the plan of a deploy that took another inverter from that gateway wrote 0 with the declared fail-safe, then 10 kW by rule, and 10 to 20 ms later 0 again. A timer that had ended a tick earlier stayed. About one deploy in eight that is aimed at that moment shows it, and two seeds did by chance.

**Cause.** A timer starts from an answer's dip again if that answer has a gateway that the last one lacked, since the dip may be told late. Here it was the spell's own dip, dated under a millisecond later. That was taken for a new start, and doubted by the answer's age of 146 ms, so a timer that had only just ended counted a second less (`lengthen_spell` in `crates/edge/gateway/src/states/timer.rs`).

**Fix.** No start within the error of dating moves a timer that has ended, whatever brought it. That replaces the same rule for a new plan alone.

**Cost.** A true dip of the spell's first 0.3 s, that is told only after the end, no longer takes the end back.

**Tests.** `a_returning_gateway_that_dates_the_same_dip_a_little_later_takes_no_end_back`, and the story.

**Story.** [`a_deploy_takes_back_a_timer_that_has_just_ended`](../../testbed/checks/bugs/tests/core/a_deploy_takes_back_a_timer_that_has_just_ended.py)
