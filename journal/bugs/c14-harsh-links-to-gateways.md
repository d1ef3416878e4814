# C14: on harsh links to gateways, a still grid was in fail-safe 2% of the time

**How it showed.** With still readings, no fault, and harsh links only to the gateways.

**Found by** a review.

**Cause.** On slow links a pole gives a gateway up at an age of 1.15 s, and every gateway of the feeder took the partial answer at once, though its lease had 800 ms to run.
And packets are lost in runs, which only more tries get through.

**Fix.** A gateway keeps the fuller answer, as in [C10](c10-waking-standby.md). Edges to gateways try four times in a timeout, and pass on smaller gains in freshness where time is short.

**Cost.** About a fifth more packets on harsh links. Standard links repeat no faster than before.

**Test.** `harsh_links_to_gateways_seldom_end_a_lease`. Over 24 draws of the first case the share is 0.08%. Runs of loss keep it from being zero.
