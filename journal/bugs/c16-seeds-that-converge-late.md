# C16: seeds of the search missed promise 1

**How it showed.** Twelve seeds missed promise 1, and in a thirteenth a controller asked to be woken in the past.

**Found by** a review.

**Cause.** They were not traced one by one. They pass since [cheaper hedging](../cheap-hedging.md) and the rules of [C8](c08-storms.md), [C10](c10-waking-standby.md) and [C13](c13-six-hops.md).
A seed can also pass merely because timing has moved.

**Fix.** Those rules.

**Cost.** Theirs.

**Test.** `seeds_that_once_converged_late_after_restarts_or_deploys`. Seed 14388 was in a test already.

**Open.** With harsh links, some fail-safes still come after a run of loss that is too short to excuse them: 13 seeds of 20,000,000 to 20,000,599, and 2000407. In four of those the device
had instead, for under 0.3 s, a computed value that was not the reference's. Most have harsh links on both hops. In 20000178, which was traced, the scope has four harsh hops, and its answers are 1.3 to 1.5 s old when they
reach a gateway, so two lost packets are enough. The planner refuses such a scope. Passing smaller gains on, and more tries to gateways, cut the fail-safe of a still feeder on two harsh hops tenfold.
Those counts are from before [brisk edges](n-harsh-links-end-leases-early.md), and before [wrong values](n-value-without-a-living-gateway.md) became fail-safes. [T3](t03-harsh-links-were-let-off.md) says what is left to try.
`with_harsh_links_only_a_long_run_of_loss_ends_a_lease` showed it, and has passed since [repeats](../giving-up.md).

Flat trees relapse too, for about 0.1 s: 50000027, 50000040, and the third draw of 50000021. They were not traced, and `known_issue_c16_a_flat_tree_on_harsh_links_has_no_relapse` plays them.

Five other seeds converge late in the first place, by 0.3 to 15 s of fail-safe: 9000679, 23000027, 23000304, 24000721 and 24000959. Each has 85 to 204 controllers on harsh links, and each failed on d39087b too.
`known_issue_c16_a_large_grid_on_harsh_links_converges_in_time` shows one.

Their cause is the depth of the tree, and not the faults. Each has a scope of over 64 sites, which is the bound on fan-in, so it has four hops between controllers. For all five, `poletop explain --links harsh` says that the deadline is not met.
With no fault at all, the grid of 23000027 is in fail-safe 92% of the time when both kinds of link are harsh, and 1% when only those between controllers are.

A bound of 256 was tried, which makes those trees flat. All five seeds then pass, and the 92% becomes 0.1%. But that grid's root would get 680 frames a second, where its budget is 400, and the bound is what
keeps fan-in from overloading a small board in every other grid. So it was not kept. What is left is a bound for each controller, which follows the board and the link that it declares.

On bd18b34a the seeds 26000829 and 26003355 had such deep scopes, of about 80 and 200 sites, with both hops harsh. No answer of a new revision was fresh in time, so an output kept the value of the one before for 4 s and 1 s beyond the deadline. The first is declared `hold`.

In the fifth draw of 41300046, a weak gateway with one radio lost some twenty answers in a row, over a second, and lapsed for 14 ms. No design could have kept that lease.
The judge does not excuse it, since it counts a run towards a gateway on each link by itself, and none of the three had lost eight.
