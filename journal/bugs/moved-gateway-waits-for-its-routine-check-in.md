# A moved gateway waited up to 20 s for its assignment

A tester (a model) who wrote none of the code found it, in seed 79002410 and then on real processes: row F6 of the list of a79917ef.

**How it showed.** A pole with `wired` gateways died, a deploy gave one of them to another pole, and the first came back with an empty disk. That gateway's scope stayed in fail-safe until its routine check-in.

**Cause.** The gateway checked in before the pole had a slice, and took the receipt as settling things, though it said that the pole had no assignment for it. The pole had no earlier slice that named the gateway, and the new host had no session with it, so nobody reminded it.

**Fix.** A host's receipt settles nothing unless the host has the gateway's assignment. The gateway goes on asking, less and less often, down to once in 1.5 s.

**Test.** `a_gateway_that_has_moved_while_its_only_host_lost_its_disk_soon_has_its_assignment`.

**Cost.** Those check-ins, while a living host lacks its slice.
