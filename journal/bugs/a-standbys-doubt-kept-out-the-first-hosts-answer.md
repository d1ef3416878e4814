# A standby's doubt kept out the first host's answer

**Found by** the test `gateways_whose_links_are_slow_amid_saves_cost_other_feeders_no_failsafe`, on a new draw.

**How it showed.** Two gateways became 3 s slow amid saves, and 18 inverters of other feeders failed safe for 0.1 s.

**Cause.** The root's first host had long taken one of those for dead. A standby, which had only just begun to call it, answered first under a new plan, and lacked the living. A site kept to that standby, and then waited for a proof of the first host's answer, until its outputs' leases had ended.

**Fix.** A better host's frame that ends such a doubt is no reason to keep to a standby, and waits for no proof if its rows are the same (`ends_the_doubt_of` in `crates/edge/protocol/src/edge/heard.rs`). A sign of life counts as a move, so a standby that has heard the gateway still wins.

**Cost.** None was seen.

**Still open.** With 900 ms, 4 draws of 100 fail safe for up to 0.1 s, where 5 did. In the one that was traced, the root's answers stayed 1.3 s old and out of order, and the outputs took an orphaned standby's. With 3 s none of 100 does.
