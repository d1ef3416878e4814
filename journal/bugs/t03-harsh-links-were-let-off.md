# T3: on harsh links, `convergence` asked only that a device be right at two moments

**How it showed.** A device could be in fail-safe, or on a wrong computed value, for most of a lull, and the run passed. The search also
let off every device of a deep scope on harsh links. A lull that ended in a spell of bad links was judged, all of it, by those links.

**Found by** a review.

**Cause.** A burst of loss can end a lease whatever the system does, and the record did not say which packets had been lost. So the judge excused everything.

**Fix.** The links note each run of eight or more lost packets, and the record keeps them. A device must be right from the deadline to the end of
the lull. A fail-safe is excused only if all of these hold, and it is then counted and printed with its burst:

- The links are harsh, and the burst was between two nodes that ran the plan of the device's scope. A run without traces does not know its scopes, so there any link will do.
- In the 2 s before the fail-safe, the burst took at least eight packets and half a second.
- The fail-safe was over within 2 s of the end of the burst.

A wrong computed value is never excused, nor is a device that did not converge. A lull is now divided where its links get worse, and the search's excuse for deep scopes is deleted.
Links beyond harsh (over 200 ms or 10% loss) still count as out of reach, and their cases as unchecked.

**Cost.** `run.json` has two new lists, `bursts`. The time of a search was not seen to change.

**Test.** `a_failsafe_is_excused_only_by_a_long_burst_of_loss_in_its_scope` and the three tests after it, in `testbed/verify`.

The stricter judge also found [values that lacked a living gateway](n-value-without-a-living-gateway.md).

Logs of every packet then gave the relapses three causes.

- **Six hops.** A hop makes a reading look 255 ms older, so six leave under 300 ms of a lease. Seed 22000283 and four of the six others that were looked at had such a tree over a dozen controllers or fewer.
  A scope of up to 16 sites now has a branch for an area only if some setpoint rests on several of that area's sites and on nothing else. Six such seeds failed in 29 draws of 36 before, and in 9 after.
  The test is `a_small_scope_has_branches_only_if…`. The cost is that the hub has more children, and that those scopes are planned again at an upgrade.
- **A moment's queue.** Four round trips of over 400 ms made a host slow, and one lucky one made its standby quick. All then changed hosts, and stopped being brisk. A standby must now be twice as quick (`a_host_is_not_passed_over_for_one…`).
- **A stall, and then a little loss.** The frame that ends a stall now goes up to three times (`the_frame_that_ends_a_stall…`), for a tenth more packets on harsh links. Six copies queued, and were worse than one.
  Three at first did harm too, since each copy of an ask drew a reply and filled the poles' links. A brisk gateway now leaves its reply to its next note (`a_brisk_gateway_that_has_just_asked…`).
  With both, a still feeder on two harsh hops is in fail-safe for about 0.03% of the time (48 draws), where it was 0.09%.

**Open.** The stricter judge shows that promise 1 is still missed on harsh links, mostly when both hops are harsh. A device that has converged fails safe for
a moment after less loss than the excuse asks for (`known_issue_t03_only_a_long_burst_of_loss_ends_a_lease_on_harsh_links`). A program of several
passes can be in fail-safe for seconds, since its readings are old by the time that they have gone round. [Brisk edges](n-harsh-links-end-leases-early.md) cut the rate
about tenfold. They cannot end it: a lease has about 600 ms to spare, two short runs of loss on different hops can use that up, and more packets fill the links. Giving a gateway up later was tried, and gained nothing.
Scopes that need their branches, or have over 16 sites in several areas, still have six hops.
What is left to try is a lease for each lane, dating readings by a shorter path than the tree, and to send each frame by two hosts, where the second has a link with room.
