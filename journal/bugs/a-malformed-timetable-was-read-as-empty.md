# A malformed timetable was read as empty

**Found by** a model that reviewed a79917ef, by reading. No run has shown it, since each save is checked and each store has a checksum.

**Cause.** Gateways and restores took rows that did not decode for none, so an `optional` envelope would have vanished.

**Fix.** A gateway refuses such a booklet, keeps its rows, and is counted as lacking the schedule. Such a backup is refused.

**Test.** `a_malformed_timetable_is_not_taken_for_an_empty_one`, for the gateway. **Cost.** Opening a backup reads its rows once.
