# A site that waits for one gateway is left out whole

**Open. Found by** CI, in seed 50000019 of the fault search, once changes to packets had moved its draw. A bus was served -1.83 kW for 15 ms, where
the readings of another site's living gateways would have given -2.73. Its fail-safe is 0.25, and its `take` is `min`.

**Cause.** The gateways are on cellular links, and that site's can reach only one controller. From a log of every note:

| second | what happens |
| --- | --- |
| 30.17 | The packets of one of the site's ten gateways start to be lost. The site waits for it, so the site's own frame grows old. |
| 30.56 | That frame is 1.5 s old. The root gives the whole site up, though it hears it, and its answers say that they lack the living. |
| 30.77 | The site hears that gateway, and sends a younger frame. |
| 30.83 | The lease of a bus at another site ends. It has rightly not loosened on those answers, and now fails safe. |
| 30.93 | One more such answer comes. It is tighter than the fail-safe, so it is written. |
| 30.95 | A whole answer comes, and the value is right again. |

Each step is as [rule 4](../../crates/edge/protocol/README.md#the-rules) says. But one gateway's silence has cost the readings of the others, which `omission` rightly does not excuse.

**It is older than those changes.** In other draws of the same scenario's links, the build before them had some omission in 17 of 35, and the build after them in 17 of 39. Those were not traced.

**Not fixed.** Neither of these has been tried:

- The gateway could refuse that answer. It would then stay at its fail-safe, which is further from the right value.
- The site could give its gateway up before the root gives up the site. That is the cure, but it changes [the budget of time](../one-budget-of-time.md) of every tree on slow links, and needs a whole search.

**Test.** `known_issue_a_site_that_waits_for_one_gateway_has_no_other_left_out` plays other draws of this seed. Its own has been redrawn since, and passes.
