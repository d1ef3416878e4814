# T7: the simulator's tests had perfect links to devices

**How it showed.** Tests of failover passed with no delay or loss between gateways and controllers, and some failed with standard links there.
`slowest_reaction` let a reading wait for as long as it moved the probe's clock by under 1%, which was a whole second more by second 100.

**Found by** a review.

**Cause.** `Stage` set only the links between controllers.

**Fix.** Both hops are now standard, unless a test says otherwise. `slowest_reaction` allows one reading more from second 20 on, and never more than that.

**Cost.** None to the system.

**Test.** Every test of `testbed/sim` that uses `Stage`.

**Open.** Four tests keep their perfect links, since they fail with standard ones in some draws. Two tests show what goes wrong in them:

- When a site's first three hosts are cut off from its reserve, or a pole is cut off while packets are held back, a reading can wait up to 1.05 s to be
  in the setpoints: `known_issue_t07_the_slowest_failovers_take_under_a_second`.
- When only a site's reserve can serve it, a few devices can fail safe: `known_issue_t07_a_reserve_serves_a_site_alone_with_no_failsafe`.

No fix has been tried. They call for asking the reserve sooner.
