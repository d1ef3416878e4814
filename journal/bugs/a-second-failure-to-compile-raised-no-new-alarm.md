# A keeper's second failure to compile hid behind its first

**Found by** a tester (a model), by reading. It is row K115, and a test has now shown it.

**Cause.** A keeper's alarm is known by its text, and is listed until the keeper restarts. This one had no revision in it, so that each put would not raise another. A later spell with the same reason was thus the alarm that had been acknowledged.

**Fix.** It names the first revision of its spell. **Cost.** None.

**Test.** `each_spell_in_which_a_keeper_cannot_compile_has_one_alarm_of_its_own`, which failed before.
