# C18: on harsh links, pauses of 50 ms made leases lapse 1% of the time

**How it showed.** Four times a second, one of 30 controllers was stopped for 50 ms.

**Found by** the outside check.

**Cause.** One late timer made a node strained for a second, in which its edges sent nothing twice and asked only twice. A run of lost packets then ended a lease.

**Fix.** One pause is over when it is noticed, so it only stretches timeouts. A node is strained by being late three times in a second. And a thrifty edge asks once in each round trip
and queue that it has seen, which may be as often as five times a second.

**Cost.** An overloaded node begins to hold back two turns later.

**Test.** `a_node_is_strained_by_being_late_again_and_again_and_not_by_one_pause` and `short_pauses_end_no_more_leases_on_harsh_links`. In simulation the pauses cost 0.4
inverter-seconds in two minutes, as with no pauses, where they had cost 10.8.
