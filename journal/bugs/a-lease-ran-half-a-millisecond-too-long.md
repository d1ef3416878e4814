# A lease ran half a millisecond too long

**Found by** seed 31 of `a_clock_that_stands_still_for_about_a_round_trip_of_a_long_link_stretches_no_lease`, once other changes had redrawn it.

**How it showed.** On harsh links, one pole's clock stood still for 0.31 s. Five seconds later, 12 leases that another pole had computed ended 2.0005 s after their oldest reading. Of 240 seeds no other failed, and none did with clocks that ran through the pause.

**Cause.** Not found. I first blamed the rise of a peer's clock that `PeerClock::age` overlooks, since one of 105.6 ms was, on a link whose quickest trip takes 100 ms. But to count those changed nothing, and nor did counting every rise once a loss had shown. No datagram on a long link was dated as under 95 ms old.

**Fix.** Open.

**Test.** None. That seed shows it on 2211cfb0. Undoing [another change](a-cut-off-poles-stale-moves-kept-its-standbys-out.md) redrew it, which is no cure, and the test again holds all its 40 seeds to passing.
