# A stop waited up to 26 s for a keepalive

**Found by** a tester (a model) who wrote none of the code. It is row T7 of the list of `d9c0dde5`.

**How it showed.** Under a long lease, an outage swallowed a calm gateway's keepalives, and its NAT forgot its hosts. Or all its hosts restarted with empty disks. With every link well again, a stop waited until the gateway next happened to send. The manual had been changed to allow that.

**Cause.** A keepalive drew no reply, so the gateway could not know that it was lost. And only the hosts' own disks said where their gateways were.

**Fix.** A gateway that has heard no host for three quarters of a period asks for a reply with its keepalive. If none comes it tries all its hosts twice a second, until one is heard.
A controller also gives a copy of its gateways' doorbells to its depots, and a depot to the keepers' boards. They keep those in memory, and hand them back when it restarts.

**What was tried.** A reply to every keepalive would be about 8 B/s, by arithmetic. One for each group that goes together gave 19.1 B/s at `lease 60 s`, just over the plan of 19. To count any peer that had lately been heard was wrong: a contact that is no host can be heard, and brings no stop. A keepalive every 4 s would cure the second case by itself, and cost over 13 B/s for each host.

**Cost.** About one more small packet for each renewal. A gateway that is cut off tries eight times a second, as it already did once its lease had ended.
A NAT that forgets with no outage, as when it restarts, still hides a gateway until its next keepalive. To the gateway that is the same as a quiet grid.

**Tests.** `a_stop_waits_for_no_keepalive_after_an_outage_has_closed_a_nat`, `a_stop_waits_for_no_keepalive_after_every_host_has_lost_its_disk`, and the stories `a_stop_waits_for_a_keepalive_after_an_outage_behind_a_nat` and `a_stop_waits_for_a_keepalive_after_hosts_lose_their_disks`.
