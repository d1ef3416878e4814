# A dark gateway delays a tag under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 3 min`, in a program with a timer on each inverter's own bus, one gateway was out of reach. A tag at a healthy gateway took 3 s. After its `delete` the inverter had its fail-safe for the 12 s that were watched. Without the timer both took under a second. Release 0.6.0 has the delay, but not the fail-safe.

**Cause.** With a timer, a fact's plan does without the dark gateway's frame, and the output waits for the plan's deadline. Its answers then lack the living (`crates/edge/protocol/src/host/living.rs`), so nothing may loosen. Why the frame is of no use to the new plan was not traced.

**Fix.** Open.

**Story.** [`a_dark_gateway_delays_a_tag_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_dark_gateway_delays_a_tag_under_a_long_lease.py)
