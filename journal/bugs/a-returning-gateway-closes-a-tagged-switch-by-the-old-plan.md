# A gateway that returns from a cut closes a tagged switch by the old plan

**How it showed.** Tags were saved while six gateways were cut off. The links returned 5 s later. Each inverter went from 0 to 10 kW for up to 0.3 s, and each `hold` switch was closed and stayed so. It was not seen 12 s after a save.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A host serves a superseded plan for as long as it keeps it, and does not say that it is old. The gateway's deadline begins only with its new assignment, and until then a lapsed output may resume on the old revision.

**Fix.** A reminder that is a second overdue goes ahead of all that a host sends the gateway. For 2 s after one, an old plan neither raises an output
that has lapsed nor commands a `hold` output that has.

**Test.** The story `a_returning_gateway_closes_a_tagged_switch_by_the_old_plan`, and
`an_output_that_has_lapsed_is_not_raised_by_a_plan_that_is_known_to_be_old`.

**Cost.** Such an output may stay in fail-safe for up to 2 s more.

**Not done.** A gateway that returns within about 2 s of the change is not warned, and has the usual time to move.
