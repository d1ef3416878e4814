# S6: a keeper with no archive was shown as sound

**How it showed.** A keeper lost its archive and was up 48 s before the others. `status` showed it as sound, `history` had a
hole, and an old request id was applied again.

**Found by** a review.

**Cause.** After four unanswered questions the records were taken to be lost. A leader took an id that it did not find for a
new one. And a follower counted as sound unless a message arrived to say otherwise.

**Fix.** Records are lost only when every other keeper has said that it has none of them. A leader with gaps asks the others
about each id (`archive/finding.rs`). Every message between keepers says whether its author has its archive.

At first the verdict that records are lost was only in memory. A tester showed that every keeper was then needed after each
restart, so it is now written to the archive, in a table of its own. Those records are not asked for again.

**Cost.** While a leader copies its archive, a change costs one more round trip, and is turned away if no keeper with those
records answers. The archives' messages have a new format.

**Test.** `an_old_id_is_not_applied_again_by_a_leader_whose_archive_is_lost_or_damaged`, and the unit tests of `copying.rs`
and `finding.rs`. The first case now passes.
