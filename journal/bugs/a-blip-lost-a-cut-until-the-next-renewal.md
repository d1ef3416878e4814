# A blip on a link lost a cut until the next renewal

**Found by** a tester (a model) who wrote none of the code. It is row T1 of the list of `d9c0dde5`.

**How it showed.** Under `lease 10 min`, one gateway's link dropped for half a second just as a neighbour went over its voltage. The rest of the feeder was cut.
That inverter kept full power for seven minutes, with every link well, and `status` showed nothing.

**Cause.** Frames going up are echoed, and sent again until they are. Answers going down were not. Four hosts each told news once, at the same moment, so one blip lost all four.
Under the usual lease the next beat repaired that within 0.6 s, and nobody noticed that the lease was doing the repair. A move and new bands were lost in the same way.

**Fix.** Under a long lease, a note with anything that the child would not ask for again has a number, and the receiver's link sends a receipt for it (`host/telling.rs`).
Until that comes the host sends its newest answer again: after 100 ms, and then at gaps that grow to 400 ms. It stops when it gives the child up, since it then calls it.
That replaces the one blind repeat of news and of a move.

Two other ways were considered. To use calls as receipts costs a whole frame up, and makes the child send copies. To have only the chosen host repeat
leaves the cut lost if that host is dead, which a calm child does not find out until its next beat.

**Cost.** A packet of about 60 bytes up for each host that tells news, and for each move outside a wave. A calm gateway sends none, and nothing changes under the usual lease.
A gateway that is dark when news comes is sent up to ten packets a second by its four hosts, until it is given up.

**Tests.** `no_outage_of_a_gateways_link_loses_a_cut`, `no_outage_of_a_sites_hosts_loses_a_cut_from_another_site`, and the story `a_blip_on_a_link_loses_a_cut_until_the_next_renewal`.
