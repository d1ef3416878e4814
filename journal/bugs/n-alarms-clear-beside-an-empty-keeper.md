# Every alarm was cleared when the only keeper in reach had an empty disk

**How it showed.** The keepers went down, and the first to answer had an empty disk. Alarms for a low voltage, a dead gateway and a fail-safe were logged as
cleared, while all still held.

**Found by** a tester.

**Cause.** With no program there was nothing to look at, and a look that finds nothing clears everything. A keeper with an old disk could do the same for
any view, site or feeder that its program or its grid model lacked.

**Fix.** No alarm about the grid is cleared on the word of a keeper that has no program, has no leader, or is not current. Nor is an alarm about a keeper while none leads.

**Cost.** While no keeper leads, an alarm about a controller or a gateway that has come back stays active, and is marked as unseen.

**Test.** `no_alarm_is_cleared_on_the_word_of_a_keeper_whose_disk_may_be_empty_or_old`.
