# A controller whose clock stood still in a pause served stale setpoints

**How it showed.** A controller was paused for 4 s, and its monotonic clock with it, as a virtual machine's may be. It then leased a setpoint until 6.2 s
after its oldest reading. In one seed a state jumped twice.

**Found by** a tester, with the fault search.

**Cause.** The frames that it held were dated by its own clock, and so were older than they seemed. Its idea of each peer's clock was behind by as much, which
hid that. But the peer's next datagram put that right, and the old frames then looked fresh to the peer.

**Fix.** What is known of a peer's clock may be carried forwards in time, and never backwards. A frame is dated by what was known when its oldest reading
was taken, so any time that has been lost since is added to its age. A peer that was not known by then is not sent that frame. A datagram that contradicts
what is known of its sender's clock has no date, since it may have been on its way all through the pause. Nothing else has to be detected, and a
stolen key can spoil only what is sent to itself. This replaces a first fix, which watched each peer's clock for leaps, and so missed every peer that was new.

A gateway's clock may stand still too, and its leases with it. A host then dates its next datagram in the gateway's future. The gateway ends every lease, starts its
timers again, and takes no answer with a reading from before that moment.

**Cost.** A new peer waits for readings that were taken after its handshake, which in a calm scope can take until the next renewal. Sessions for failover are kept open, so this
falls on restarts and on new hosts. Each session remembers up to six more readings of its peer's clock. No format changed.

**Test.** `all_that_a_node_held_looks_older_by_the_time_that_its_clock_has_lost`, `nothing_can_be_dated_for_a_peer_that_was_met_since`,
`controllers_whose_clocks_have_stood_still_serve_nothing_stale`, `a_controller_whose_clock_has_stood_still_serves_nothing_stale_to_a_new_peer`, and the gateway's `rules/clocks.rs`.

**Open.** Two cases have no fix, since all that the node can see is the same as in a run with no pause. A gateway that hears no host after its pause lets its leases run on, for 2 s at most:
`known_issue_a_gateway_whose_clock_has_stood_still_and_that_hears_no_host_ends_its_leases`. The equipment's own timer has ended them meanwhile, but the driver puts the value back.
And a loss of less than a round trip looks like a link that has become quicker, so it can make a reading look up to that much younger, until the allowance for drift has used it up:
`known_issue_a_clock_that_loses_less_than_a_round_trip_makes_nothing_look_younger`. The same goes for a longer loss, if a datagram is held up for as long, and no later one of its sender overtakes it.
So the search still finds breaches of promise 2 where clocks stand still: on `e620563`, by 1 to 81 ms, in the seeds 21000063, 21000991 and 21001329. Earlier code gave up to 2 s, in 21000982 and 21001157,
which pass now, though perhaps only because timing has moved. Those three were taken for this cause by their size, and were not traced.
