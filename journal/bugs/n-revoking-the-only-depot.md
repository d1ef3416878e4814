# The revocation of an area's only depot never reached the area

**How it showed.** The revoked board was left running. The poles never learned of that or of any later change, and the gateways went on
obeying it.

**Found by** a tester.

**Cause.** The new slices have no depot, so the leader must send them to the poles itself. It had no address for them, and they did not call
it, since their old depot still answered.

**Fix.** The leader takes the addresses of a slice's hosts from the slice, if it has no depot.

**Cost.** The leader opens each such slice while it has no session with one of its hosts.

**Test.** `the_leader_calls_the_depots_of_a_slice_or_its_hosts_if_it_has_none`. The first case, on real processes, passes.
