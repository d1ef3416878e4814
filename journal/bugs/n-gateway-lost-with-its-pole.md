# A gateway that died together with its pole raised no alarm

**How it showed.** A pole and its only gateway were killed together. The alarms named the pole and the feeder's fail-safes, and nothing named the gateway, though a gateway that does not answer is a listed trouble.

**Found by** the outside check.

**Cause.** A gateway was called silent only if a host had asked it. A standby asks only while it computes the site, and it is the gateway that wakes it.

**Fix.** `/v1/sites` lists the `unasked_gateways` of a site that no host is known to serve. Each raises the gateway's own alarm, which says that it is not heard and does not say that it is dead.
If there are over 20, as in a blackout, they share one alarm, and those that had their own keep it.

**Cost.** A living gateway has an alarm while all its hosts are cut off from the keepers.

**Test.** `a_gateway_that_is_lost_with_its_pole_raises_its_alarm_and_those_of_a_blackout_share_one`, `the_gateways_of_a_site_that_nobody_serves_are_listed_as_unasked`, and the case `gateway_and_pole_die` of the outside check.
