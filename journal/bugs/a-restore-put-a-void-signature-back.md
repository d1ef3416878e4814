# A restore put a revocation's void signature back

**Found by** reading, and then shown by a test. A revocation was [signed again](../rotation-and-restores.md) after the backup. If the old key's floor came back only after the restore, the revocation kept its void signature, so a second loss would have lost it.

**Cause.** The keepers took from a slice only the revocations that they lacked.

**Fix.** They also take a signature that counts, in place of one that no longer does.

**Test.** `a_newer_signature_comes_back_with_the_floor_that_voids_the_backups`.

**Cost.** The log is compacted after each revocation that is taken back, since a79917ef would replay this entry as a second revocation.
