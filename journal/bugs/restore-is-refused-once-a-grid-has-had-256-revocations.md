# After 256 revocations, one more since the backup has the restore refused

**How it showed.** A grid had 260 revocations before its backup, and one after. Every keeper was lost. The restore was refused, and did not say which was lacking.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Empty keepers recall only the first 256 from a slice, which the backup has anyway, and read each slice once.

**Fix.** A keeper takes every revocation from the slice. Only a message between keepers is limited to 256, and the rest follow as those are logged.

**Test.** `every_revocation_comes_back_however_many_there_are`, and the story `restore_is_refused_once_a_grid_has_had_256_revocations`.

**Cost.** None.
