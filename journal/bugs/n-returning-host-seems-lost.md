# A site seemed lost for a moment when its controller came back

**How it showed.** On links of 120 ms and a very busy machine, the console's test once saw a killed pole's devices presumed to be in
fail-safe at about the time of its return, and its acknowledged alarm stayed listed. The cause was found by reading, and that run was not
reproduced.

**Found by** a review.

**Cause.** A host that had been silent was given only 0.5 s to reply, or was judged by a question from when it was still dead. Its standby
had already handed the site back, so nobody spoke for the gateways, and the alarm was raised again as worse.

**Fix.** If a site had a holder at the last look and seems to have none now, its silent hosts are asked again and given their full 2.5 s.

**Cost.** The look at which a site is first found to be lost takes up to 2.5 s longer.

**Test.** `a_host_that_was_silent_gets_its_full_time_once_its_standby_has_handed_the_site_back`.
