# A gateway aborts when an inverter with two models of measurements wakes

**How it showed.** Model 701 gave one phase, and 103 all three. The gateway started while the inverter slept. When it woke the gateway aborted, with an index out of bounds, and a healthy neighbour went to full power.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. The sensor changes its model, while `KnownPhases` keeps the last one's offsets.

**Fix.** Not yet fixed.

**Test.** The story `gateway_dies_when_an_inverter_with_two_models_wakes`, in `testbed/checks/bugs`.
