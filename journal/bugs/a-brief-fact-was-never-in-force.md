# A brief fact was never in force

A tester (a model) who wrote none of the code found it. [The rest between a site's changes](saves-keep-twenty-plans-at-work.md) had caused it.

**How it showed.** A cap was saved. Just afterwards an order was put for another inverter of that site, and deleted 0.6 s later. Both were saved, and the order's latch never tripped.

**Cause.** The put and the delete waited out the site's rest together, and became one plan. Saves that waited for a slow delivery had always been merged in the same way.

**Fix.** Saves are merged only if none replaces what another saved. The keeper tells its board which rows each publication has changed. At first the deploy counted as a row too. The last of a run of deploys was then over 5 s late, so deploys are merged as before.
A save of a row that is already waiting starts another batch (`stock/queue.rs`), which gives the first a whole rest. A follower whose plan skips such a save leaves it to the leader for 1.5 s.

**Tests.** `a_brief_fact_amid_saves_comes_into_force`, which fails without the rule, and the story `a_brief_fact_after_another_save_is_never_in_force`.

**Cost.** A save that undoes one which is still waiting is sent up to 2 s after it was saved, and not 1 s.

**What failed.** Keeping only the pulse's own length between the two plans: with a pulse of 0.3 s some draws still missed it, probably because the later plan answered first.

**Limits.** A row that changes faster than plans can begin cannot have each value in force within 5 s. After three values it is sampled, until it has been left alone for 1.5 s.
At most three batches wait, over the whole grid, so a third brief fact within about two seconds may still be merged away. So may a put and a delete that are sent at once, or a pair that straddles a change of leader.
Where that could have a lasting effect, [the later save now waits](brief-facts-missed-their-latches.md).
