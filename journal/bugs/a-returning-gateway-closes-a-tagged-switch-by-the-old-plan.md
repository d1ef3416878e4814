# A gateway that returns from a cut closes a tagged switch by the old plan

**How it showed.** Tags were saved while six gateways were cut off. The links returned 5 s later. Each inverter went from 0 to 10 kW for up to 0.3 s, and each `hold` switch was closed and stayed so. It was not seen 12 s after a save.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A host serves a superseded plan for as long as it keeps it, and does not say that it is old. The gateway's deadline begins only with its new assignment, and until then a lapsed output may resume on the old revision.

**Fix.** Not yet fixed.

**Test.** The story `a_returning_gateway_closes_a_tagged_switch_by_the_old_plan`, in `testbed/checks/bugs`.
