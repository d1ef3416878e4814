# A dead gateway holds a timer's cut back under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 60 s`, a gateway with a normal `optional` voltage died, and 8 s later a neighbour went high. A cut to 0 `for 4 s` took 35 s. Meanwhile healthy inverters had their fail-safe of 5 kW, and then 7 kW by rule, as the timer began again. Release 0.6.0 cuts in 4.2 s.

**Cause.** Probably `Rhythm::grace` (`crates/edge/protocol/src/host/living.rs`), which came with 49870394. A watched scope gives the frame up after the usual lease, but its gateway counts as alive for two thirds of the declared one. A timer cannot end meanwhile, though no reading of that gateway could break its condition.

**Fix.** Open.

**Story.** [`a_dead_gateway_holds_a_timers_cut_back_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_dead_gateway_holds_a_timers_cut_back_under_a_long_lease.py)
