# One spare's log replaced that of two sound keepers

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** A restore was rehearsed on a bench, and one of those boards later replaced a dead follower. The other two keepers gave up their log, and a tag was lost
with no alarm. The fix of row U1 had caused it.

**The cause.** Any restore has a higher revision and a later date, and one keeper could give both signs.

**The fix.** One keeper's word counts only against a keeper that its log has no seat for, or one that no other log bears out. A spare whose tip is the greater still wins
at a power cut, as it always did.

**Its test.** `a_spare_on_which_a_restore_was_rehearsed_does_not_outweigh_two_sound_keepers`.

**Its cost.** None.
