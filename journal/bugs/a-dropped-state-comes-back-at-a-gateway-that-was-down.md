# A dropped state comes back at a gateway that was down

**How it showed.** One deploy dropped a `kept` state, and a later one declared it again. It began afresh everywhere but at a gateway that was down for both.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** A gateway compares an assignment only with the last that it had.

**Not fixed.** Two designs were worked through on paper, and neither was built.

| design | |
| --- | --- |
| At the deploy, the keepers empty [their copies](a-gateways-old-or-empty-disk-lifts-a-tripped-latch.md) | A running gateway can skip both deploys too. It would take the empty row with the permit for its next trip, and lift that. This is worse than the bug. |
| An assignment says since which revision each state has been declared | It is exact. The keepers must store that for each state, and the gateway beside each row, so three formats change. |

**Test.** The story `a_dropped_state_comes_back_at_a_gateway_that_was_down`.
