# A gateway aborts when an inverter with two models of measurements wakes

**How it showed.** Model 701 gave one phase, and 103 all three. The gateway started while the inverter slept. When it woke the gateway aborted, with an index out of bounds, and a healthy neighbour went to full power.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. The sensor changes its model, while `KnownPhases` keeps the last one's offsets.

**Fix.** The known phases are kept for each model apart. Each other index, division and counter that a device's answer reaches was read, with the Modbus library's decoders, and no second panic was found.
`no_content_of_any_models_ends_the_driver` now drives 40 devices with random models and registers.

**Test.** `the_phases_of_one_model_are_not_looked_for_in_the_next`, and the story `gateway_dies_when_an_inverter_with_two_models_wakes`, in `testbed/checks/bugs`.
