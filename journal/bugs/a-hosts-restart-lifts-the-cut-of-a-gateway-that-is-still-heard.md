# A host's restart lifts the cut of a gateway that is still heard

**How it showed.** A gateway at 1.08 pu could send and not receive. A fact was saved, and the others rightly failed safe. Their first host was then restarted, and they had full power for the 39 s that were watched.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. Only a host that hears a gateway notes that it lacks the plan, and that is not mirrored. The restarted host can make no session with it, and children take that host's answer over its twins'.

**Fix.** Twins mirror [which gateways they know to be alive](../known-to-be-alive.md), and for how long that counts.

**Test.** The story `a_hosts_restart_lifts_the_cut_of_a_gateway_that_is_still_heard`, in `testbed/checks/bugs`, and `a_host_that_cannot_hear_a_gateway_learns_from_its_twin_that_it_lives`.

**Cost.** One byte in each mirror, and a mirror for each sign of life of a gateway that has no frame.
