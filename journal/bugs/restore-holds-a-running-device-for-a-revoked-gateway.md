# A restore holds a running device for a gateway that is revoked

**How it showed.** A backup was made while a dead gateway held a moved device. That gateway was revoked, and the new one took over. After the restore the device was held again, in fail-safe.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. The backup's holds are taken as they are, and no gateway's account at the roll call ends one.

**Fix.** Once the two ledgers are joined, each revocation of either has its usual effect on the holds and commands of both.

**Test.** `a_gateway_that_was_revoked_after_the_backup_holds_no_device`, and the story `restore_holds_a_running_device_for_a_revoked_gateway`.

**Cost.** None.
