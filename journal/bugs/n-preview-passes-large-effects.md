# Three kinds of deploy cut every inverter, and the preview said that nothing would move

**How it showed.** One acted through a state whose required sensors were silent just then. One put the buses behind gateways that did not run. One narrowed the range of an optional state.

**Found by** a tester.

**Cause.** What a missing reading could affect was followed only as far as a state. A device that moves was read at its old gateway. A state outside its new range was taken for missing, though a gateway clamps it.

**Fix.** A state whose command could rest on a missing reading counts as missing itself. The effect on a device is not known if its new gateway is not heard. A state is clamped to its new range, and starts afresh if its columns change.

**Cost.** A grid model that moves many devices to gateways which are not yet running needs confirming, and its preview waits for them.

**Test.** `a_setpoint_rests_on_a_reading_by_way_of_a_state`, `the_effect_on_a_device_that_moves_is_known_only_if_its_new_gateway_is_heard` and `a_state_is_compared_as_its_gateway_would_have_it_under_the_other_program`.
