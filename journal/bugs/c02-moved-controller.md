# C2: a controller with a new address was never found

**How it showed.** Controllers were given new addresses one at a time, and running gateways stayed in fail-safe for good. A gateway that had
been off did no better, whatever its file said.

**Found by** the outside check, and a review.

**Cause.** A session sent only to where its peer was last heard. And a node knew one address for each peer, so the stale one on its disk
replaced the one in its configuration.

**Fix.** Every fourth datagram of an unanswered run goes to the peer's contact, and a new address is called at once. A contact is now both
the configured address and the newest learned one, for sessions and for QUIC, which also tries where the peer last was. An answer from
another node, which may live at the old address, no longer ends a call.

**Cost.** None while the addresses agree: no packet is added. While they differ, each call goes to both. A host name is looked up at most
once a second.

**Test.** `a_peer_that_has_moved_is_found_at_its_contact`,
`a_new_address_is_called_at_once_and_a_stranger_at_the_old_one_does_not_end_the_call` and
`a_learned_address_replaces_the_one_before_but_never_the_configured_one`. Both first cases pass on real processes.
