# A timer that had ended came true again just after a dip

**How it showed.** `hot(U) for 8 s` was true, and the voltage was normal for 0.4 s while the timer's gateway was cut off for 1.5 s. The test went false, and then true again as soon as the voltage was high. A `hold` output was given a second command.

**Found by** a tester.

**Cause.** The test is `hot(U), t(U, 8)`, and only an answer that reaches its gateway resets `t`. Until then the gateway goes on reporting 8.

**Fix.** The compiler lists each such test in its circuit. Whichever part finds one true looks at the atom's past, which it has already. If that shows a dip less than the timer's time ago, all that could depend on the test is *premature*,
and frames say so. A gateway takes a premature command only if it equals the last. Making the test false was turned down, since the setpoint would then not be the reference's on its cut.

At first the part and the gateway did not agree on what a dip is, as a tester found. A missing reading reset the timer but made nothing premature. And a dip that only a new plan found in the past reset nothing, but held outputs up until they lapsed.
Frames now say until when the ended timers behind them have been told of every dip, and the part goes by the gateway's own rule: any break in the atom since then. Since then, a dip that only a new plan finds [does reset the timer](n-timer-misses-dips.md).

**Cost.** Slices and frames change, and each frame has two bytes more. While a test is true its atom's past is computed twice. If the timer's gateway stays deaf, an output that is held back in this way has its fail-safe for a second or so. It can have that for a moment too if the answer comes just as its lease ends, as when a dead gateway is given up.

**Test.** `a_timer_that_has_ended_is_not_true_again_after_a_dip_that_its_gateway_has_yet_to_hear_of`, `a_timer_that_has_ended_is_not_true_again_just_after_a_required_reading_was_missing` and
`a_dip_that_only_a_new_plan_finds_in_the_past_and_that_resets_no_timer_holds_up_no_output`.
