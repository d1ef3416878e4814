# On harsh links a few lost packets ended a lease

**How it showed.** With both hops harsh, a still feeder was in fail-safe 0.3% to 0.5% of the time. Under `probe.rules`, 11 of 12 runs of a minute had a fail-safe that no long burst of loss explained.

**Found by** a review, with [a stricter judge](t03-harsh-links-were-let-off.md).

**Cause.** Four harsh hops use up 1.4 s of a lease, and frames also waited up to a tick at each hop. A gateway sent about seven packets a second, so four lost in a row were enough.
A gateway also took a fail-safe from an answer that lacked another gateway 50 ms before its lease ended.

**Fix.** Where renewals are due before 900 ms, a gateway whose site has at most eight, and no standby awake, sends each sample at once, and everything but replies twice.
Between a first host and at most eight children, any gain of 25 ms is passed on, once in 50 ms. Such edges are *brisk*. A fail-safe for want of a gateway waits until the lease ends.

| a still feeder, in fail-safe | not brisk, 6 runs | brisk, 12 runs |
| --- | --- | --- |
| harsh links to gateways | 0.04% | 0.002% |
| harsh links on both hops | 0.3% | 0.09% |

Under `probe.rules` none of 8 runs then had an unexplained fail-safe. Under `backstop.rules`, which spans the grid, 6 of 8 still had.

More packets soon make things worse, since a harsh link carries only about 250 a second. Sending twice between controllers filled the root's link and woke standbys for good, and so did a site that was brisk with its gateways too.
When the gateways of large poles sent every sample as well, `a_link_that_has_been_filled_empties_again` failed: a queue looks like a slow link, and so kept itself up.

**Cost.** On harsh links between controllers, up to a fifth more packets. On brisk links to gateways, about twice as many. Standard links pay nothing. A note has one more flag.

**Test.** `a_feeder_of_small_poles_hardly_ever_ends_a_lease_on_harsh_links`, and `a_failsafe_for_want_of_a_gateway_waits_until_the_lease_ends`.

The first of those tests is near its limits. Of eight sets of six draws, one was over the limit for standard links between controllers, and two were at nine tenths of that for harsh ones. In most of the worst draws the fail-safes came
within five seconds of the start, so it is mainly the start that the test measures. Why they come then has not been traced on these links.
