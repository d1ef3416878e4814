# S9: while a seat changed hands, one lost answer ended saves for good

**How it showed.** A keeper that was leaving lost its answer to a snapshot. The leader stayed in office and committed
nothing.

**Found by** a review.

**Cause.** Snapshots were sent again only to the new voters, though the outgoing ones still vote.

**Fix.** They are sent again to every keeper with a seat. The wider random trials then found a sibling: a member judged
whether it could found an era by its applied seats, where a founding goes by all that its log holds, and so waited for ever
for a keeper that had left.

**Cost.** None.

**Test.** `a_keeper_that_is_leaving_is_sent_its_snapshot_again`, which is the first case, and seed 1229 of the wide trials.
