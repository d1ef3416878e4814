# Replacing every keeper lost the older history, and an old id was applied again

**How it showed.** Three `keeper replace` commands were saved, and then the three new boards were switched on. All the seats moved at once. The
records that had been archived were gone for good, though the old boards had sound disks, and a request with an old id was saved a second time.

**Found by** a tester.

**Cause.** A seat moved as soon as its successor answered. A successor copies the archive only afterwards, and only from keepers that have a seat.

**Fix.** Seats move one at a time. One moves only if a keeper that stays is heard and has the whole archive. If only one has, and another is copying,
a predecessor that has it waits for that copy. A dead predecessor does not wait for it. A successor that has no seat yet is not asked for records, and does not
count as having them.

**Cost.** Replacing several keepers takes as long as their copies do. If the only archive is on a board that is dead, its seat does not move until a board
is started in its place, with any disk.

**Test.** `seats_move_no_faster_than_the_archive_is_copied` and `a_dead_keeper_is_replaced_while_another_copies_unless_it_has_the_only_archive`.
