# A timer ended late, because the readings that it had asked for were refused

**How it showed.** `a_timer_that_has_just_been_reset_ends_within_a_second_of_its_time`, seed 11: one site's timers ended 1.08 s late.

**Cause.** A timer that is about to end asks for young readings, and its host sends them once. One lost packet had just woken a standby, whose answer
the site and its gateways had taken. A child keeps to the host that it has just turned to, so both refused the answer that they had asked for.
The next came with the next change, half a second later.

**Fix.** A child takes its own host's answer in place of a standby's if it brings the awaited readings and has no less news (`brings_what_is_awaited`).
Outputs still change only in order.

**Measured.** The latest timer in each of 150 draws, worst four, in seconds after its time: 1.11, 0.98, 0.97, 0.96 before; 0.98, 0.87, 0.86, 0.85 after.
The mean hardly moved (0.59, 0.58). The one that is still near the bound, seed 10, has no standby in it and was not traced further.
