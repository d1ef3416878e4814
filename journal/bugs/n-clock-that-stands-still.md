# A controller whose clock stood still in a pause served stale setpoints

**How it showed.** A controller was paused for 4 s, and its monotonic clock with it, as a virtual machine's may be. It then leased a setpoint until 6.2 s
after its oldest reading. In one seed a state jumped twice.

**Found by** a tester, with the fault search.

**Cause.** The frames that it held were dated by its own clock, and so were older than they seemed. Its idea of each peer's clock was behind by as much, which
hid that. But the peer's next datagram put that right, and the old frames then looked fresh to the peer.

**Fix.** When a peer's clock is seen to leap ahead, datagrams to that peer go on being dated as before for one lease. By then the old frames have
expired. A leap is a rise that is more than any recent round trip, or one that comes in a datagram dated in our future. Of 600 seeds, 21 were stale
before. Of 400 after, 3 were.

**Cost.** The controller is of no use for 2 s after such a pause, and its standbys serve. If every controller's clock stops at once, control is back 5.3 s after
the pause, which misses promise 1. No format changed.

**Test.** `for_a_lease_all_that_a_node_says_looks_older_by_the_time_that_its_clock_has_lost`, and `controllers_whose_clocks_have_stood_still_serve_nothing_stale`.

**Open.** The old frames can still reach a peer that is new, or has restarted, since there is no earlier reading of its clock:
`known_issue_a_controller_whose_clock_has_stood_still_serves_nothing_stale_to_a_new_peer`. A loss of less than a round trip may go unseen too. Taking
every rise of over the mean round trip for a leap caught more, but caused fail-safes at a cold start. What is left to try is to let a leap at one peer count for
new ones as well, in a way that a stolen key cannot abuse. A gateway's own clock is never stopped in the simulator.
