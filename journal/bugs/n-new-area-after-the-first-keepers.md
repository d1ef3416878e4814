# A new area was never served once the first keepers had been replaced

**How it showed.** Its controllers never got a slice, and `status` called them unreachable.

**Found by** a tester.

**Cause.** They knew only the first keepers, and the leader had no address for a depot outside its own slices.

**Fix.** The leader takes the addresses of all who get slices straight from it out of those slices. See also [the revocation of an only
depot](n-revoking-the-only-depot.md).

**Cost.** At each publication the leader opens one slice for each area that has a depot with which it has no session.

**Test.** `the_leader_calls_the_depots_of_a_slice_or_its_hosts_if_it_has_none`. The first case, on real processes, passes.
