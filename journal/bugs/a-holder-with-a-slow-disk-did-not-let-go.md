# A holder with a slow disk did not let go

**Found by** a tester (a model) who wrote none of the code, in the fix that copies `kept` rows to the keepers.

**How it showed.** With 0.3 s for each sync, a move took 62 s and 152 permits.

**Cause.** Each summons made the gateway ask for a permit, in case the keepers had lost their copies. A holder is summoned every 400 ms, and lets go only once its disk has synced the last permit.

**Fix.** A summons has that effect once in 10 s. So a roll call just after a move may get the copies up to 10 s later.

**Test.** The story `a_holder_with_a_slow_disk_does_not_let_go`.
