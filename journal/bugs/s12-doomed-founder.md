# S12: a founder that could not win held saves up for 20 s

**How it showed.** As a partition healed, one keeper called for pledges just as the others elected a leader. They all waited
for it to time out, sometimes twice.

**Found by** a review.

**Cause.** Members counted as stuck after any long partition, pledged to a founder with a worse log than theirs, and learnt
of its failure only by a timeout.

**Fix.** The time for being stuck runs only while enough keepers are heard. Nobody pledges to a worse log. A founder gives up
as soon as the reports show that it cannot win, and those pledged to it are free as soon as they hear so. Once enough members
are heard to have no leader, the one with the best log stands at once.

**Cost.** None was measured. On standard links a save now follows the leader's death in 2.5 s at worst, of 40 seeds.

**Test.** `a_founder_that_cannot_succeed_does_not_hold_up_saves`, which is the first case with its limit lowered from 8 s to
3 s.
