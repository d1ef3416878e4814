# A restore left out records in the midst of a backup's history

**Found by** the keepers' random trials of restores, in seed 315,250.

**How it showed.** Three backups were restored in turn, with losses between them. Five changes that the last had in its history were not in the keepers' afterwards. What was in force was right.

**Cause.** The two histories were taken to part after the last record that both had. But an earlier restore had put those five before records that the keepers had from another backup.

**Fix.** They part before the first record that the keepers lack, from where their own history begins.

**Test.** `a_restore_brings_the_records_that_the_keepers_lack_in_the_midst_of_those_that_they_have`. **Cost.** None.
