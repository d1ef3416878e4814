# E18: the reversion timer did not follow the lease

**How it showed.** By reading. When a gateway died, a timer of 3 s left a setpoint in force about 5 s after its reading.

**Found by** a review.

**Cause.** The timer had a fixed length.

**Fix.** It is set from what is left of the lease, in whole seconds and 1 s at least. It is rounded down if it leads to the
fail-safe, and up if it leads to full power. A device that takes few writes gets a longer one, or it would revert between them.

**Cost.** The timer is written up to three times a second, and not once. If the gateway stalls for about 0.6 s, an inverter can revert
before its lease ends. So that a silent neighbour cannot cause that, a timer that is about to end goes first on its line, as a fail-safe does.

**Open.** Model 123 has no value to revert to, and no setting of it gives a fail-safe below the computed limit. An inverter obeys the least of its limits, and a timer can only
take one away. So any limit that is in force after the gateway's death was in force before, and would have forbidden the higher setpoint. That goes for `WMax`, and for a volt-watt curve.
The model's other points do not help. `WinTms` delays a command by a random time, and `RmpTms` starts to leave the old value at once, so neither can hold a fail-safe back until a
lease ends. `Conn_RvrtTms` returns the inverter to its default, which is connected. A timer of 0 keeps the computed value for ever, as does equipment with no
timer, and any register map. Only a fallback that is set in the equipment itself can cure these.

**Test.** `the_reversion_timer_follows_the_lease`, and the test in `sunspec/timer.rs`.
`known_issue_e18_model_123_goes_to_its_failsafe_when_the_gateway_dies` is expected to fail.

**Since.** A tester found that an inverter which takes 400 ms over each request went to full power between two starts of so short a timer. The
timer is now at least nine times a device's slowest recent answer, if there was [more than one](n-busy-answer-lengthens-the-timer.md). The test is `it_leaves_a_device_that_answers_slowly_time_to_start_it_again`.

A review then found one case in which model 123 can keep promise 2, and did not. If the fail-safe is full power, or no vars, switching the control off gives it. The timer was rounded
up there too, so the setpoint outlasted its lease by up to a second. It is now rounded down: `model_123s_timer_ends_within_the_lease_if_the_failsafe_is_full_power`.
