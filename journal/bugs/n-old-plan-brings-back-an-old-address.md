# A gateway that restarted just after a deploy went back to a host's old address

**How it showed.** A deploy gave a pole a new address, and its gateway was killed within 2 s. The gateway was then served by a standby for good, and failed safe when the standbys died, though the pole was well.

**Found by** a tester.

**Cause.** A gateway [keeps its old assignment on disk](n-half-delivered-revision.md) through a handover. At a start it met that one's hosts after the newest one's, and so took their old addresses for news.

**Fix.** It takes from an old assignment only the hosts that the newest does not name. Controllers did so already.

**Cost.** None.

**Test.** `an_old_plan_on_the_disk_does_not_bring_a_hosts_old_address_back`.
