# A dead gateway holds a timer's cut back under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 60 s`, a gateway with a normal `optional` voltage died, and 8 s later a neighbour went high. A cut to 0 `for 4 s` took 35 s. Meanwhile healthy inverters had their fail-safe of 5 kW, and then 7 kW by rule, as the timer began again. Release 0.6.0 cuts in 4.2 s.

**Cause.** `Rhythm::grace` (`crates/edge/protocol/src/host/living.rs`), which came with 49870394. A watched scope gives the frame up after the usual lease, but its gateway counts as alive for two thirds of the declared one. A timer cannot end meanwhile, though no reading of that gateway could break its condition.

**Fix.** The grace stays. A timer counts on an answer that lacks the living for as long as [a witness](../witnesses.md) proves its condition. The cut takes 4.3 s. Such an answer's dip no longer resets a timer that has ended, since the gateway that it lacks may be keeping the condition true.

**Cost.** About six bytes for each timed field, in frames that lack a gateway or whose readings differ in age by over a tick. A condition that the dark gateway could break, such as one on a sum, still waits for it.

**Tests.** `a_dead_neighbour_holds_no_timer_up`, and the story.

**Story.** [`a_dead_gateway_holds_a_timers_cut_back_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_dead_gateway_holds_a_timers_cut_back_under_a_long_lease.py)
