# Copies make a slow disk miss its second

With a disk that takes 0.3 s to sync, a `kept` state that changes each second causes brief fail-safes.

**How it showed.** There were 3 fail-safes in 16 jumps. Before the keepers had copies, there were none.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Each copy takes two permits, and each permit's number is saved. The next jump waits behind those saves.

**Fix.** A permit that only dates copies is not saved at once. Its number goes to the disk with the next change, or after 5 s, and until then the copies are the newer, and are no different.
Versions go on from the last number that was saved, so no disk is left below one that was used.

**Tests.** The story `copies_make_a_slow_disk_miss_its_second`, and `a_copy_puts_no_save_in_the_way_of_the_next_jump`.

**Cost.** On such a disk, a jump that comes just after those 5 s can still be late, as can one just after any other save.
