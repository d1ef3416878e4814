# A gateway that returns from a cut goes below a saved `--at-least`

**How it showed.** A battery was written -5 kW under `--at-least 0`, for under 10 ms, after 4 cuts of 14.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. While a piece of an override is owed, only rises wait.

**Fix.** While a piece is owed, an output that has lapsed is not moved either way. One that is in service may still fall, so that no cut waits.

**Tests.** `an_output_that_has_lapsed_is_not_lowered_either_while_an_override_is_owed`, and the story `returning_gateway_goes_below_an_at_least`, in `testbed/checks/bugs`.

**Cost.** Such an output stays in fail-safe for a round trip more.
