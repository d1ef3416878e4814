# The keepers never dropped the commands and states of removed devices

**How it showed.** By reading. Each device that had ever been sent a `hold` command, or had handed over a `kept` state, stayed in the ledger for good.

**Found by** a review.

**Cause.** Only a gateway's revocation removed any.

**Fix.** Once they are kept for 1,000 more devices than are in the grid model or held, the leader logs that all but the latest 500 of the removed ones are forgotten.

**Cost.** A new kind of entry in the log. A device that is put back after it was forgotten is like a new one.

**Test.** `the_commands_of_only_the_last_few_hundred_removed_devices_are_kept`.
