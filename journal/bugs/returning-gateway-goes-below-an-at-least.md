# A gateway that returns from a cut goes below a saved `--at-least`

**How it showed.** A battery was written -5 kW under `--at-least 0`, for under 10 ms, after 4 cuts of 14.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. While a piece of an override is owed, only rises wait.

**Fix.** Not yet fixed.

**Test.** The story `returning_gateway_goes_below_an_at_least`, in `testbed/checks/bugs`.
