# A dark gateway delays a tag under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 3 min`, in a program with a timer on each inverter's own bus, one gateway was out of reach. A tag at a healthy gateway took 3 s. After its `delete` the inverter had its fail-safe for the 12 s that were watched. Without the timer both took under a second. Release 0.6.0 has the delay, but not the fail-safe.

**Cause.** With a timer, a fact's plan does without the dark gateway's frame, and the output waits for the plan's deadline. Its answers then lack the living (`crates/edge/protocol/src/host/living.rs`), so nothing may loosen. The compiler tied every frame of a scope to its plan if the scope had any timer, even one that never left its gateway (`naming.rs`). And this one did leave it: the planner computed a hidden view of it at the site, for the small bonus that any view gets for going up (`place.rs`).

**Fix.** A scope is tied only if a timer's row or past crosses an edge, and the planner charges 100 bytes for a timer's row that goes up. The first alone brought the tag to 0.8 s, and left the fail-safe. With both the tag takes 0.3 s, and its delete gives full power.

**Cost.** None was seen, and `homes` [sends less](../quiet-stops.md). Where a timer does read another gateway, a fact still does without a dark gateway's frame. That is among the known issues.

**Story.** [`a_dark_gateway_delays_a_tag_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_dark_gateway_delays_a_tag_under_a_long_lease.py)
