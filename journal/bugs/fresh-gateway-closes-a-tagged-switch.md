# A gateway that was cut off just after its start closed a tagged switch

A tester (a model) who wrote none of the code found it. It had its permit, and no answer yet. A tag was saved during the outage, and when its hosts came back it closed the switch by the old plan.

**Cause.** An output that had never been in service did not count as having lapsed, however old its permit was.

**Fix.** A permit counts as a first answer. If no real one follows within the usual time, the output asks the leader before it enters service, as after any lapse.

**Cost.** An output whose first answer comes over 2.7 s after its permit waits for one more round trip. With no leader a `hold` output then waits for one.

**Test.** The story `a_gateway_that_has_just_started_closes_a_tagged_switch`.
