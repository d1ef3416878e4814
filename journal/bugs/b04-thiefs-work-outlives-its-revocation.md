# B4: a thief's assignment or slice outlived its revocation

**How it showed.** A stolen substation key sealed an assignment with false addresses, and its gateway never heard of the revocation. It sealed a slice that
named no keeper, and its controller went on running that.

**Found by** a review.

**Cause.** Word of a revocation travelled only along lines that the thief had drawn. A sealed address replaced the configured one (see C2). Those upstream
did remind a controller, but had no address for one that never called them.

**Fix.** A leader or a depot that is about to remind a silent peer takes that peer's address from its own newest slice, and calls it. A controller that has no
slice for a gateway now tells it of the newest generation, so that one which was assigned to a site elsewhere asks the keepers for its hosts. A sibling came
with permits: a thief's could dismiss a gateway at the highest revision of all. That now counts only up to the end of the gateway's generation. A gateway also
keeps its revocations through a restart with no assignment.

**Cost.** After a revocation, a depot opens one slice for each silent pole, and calls it every 5 s.

**Test.** `a_depot_calls_a_pole_that_a_thief_has_told_not_to_call_it`, `a_gateway_of_no_site_here_is_told_that_a_revocation_has_replaced_its_assignment` and
`a_thiefs_permit_does_not_outlive_its_revocation`. Both first cases pass on real processes.
