# The upgrade replayed a restore with another meaning

**How it showed.** Under a79917ef an old backup was restored, 2 kW was saved, and a newer backup was restored. After the upgrade the row was that backup's 30 kW.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Fixes had changed what the entry of a restore does, within one format, and a disk's entries are replayed at each start.

**Fix.** Today's entries end in one more byte, and those without it have a frozen replay. A disk is compacted at its next write after a restore, so that going back replays none of today's.
A new kind of entry was rejected, since a79917ef would silently skip it.

**Test.** `the_restores_in_a_log_of_a79917ef_add_up_to_what_they_did`, and the story `upgrade_replays_a_restore_and_replaces_a_saved_row`. The way back is in `going_back_replays_a_restore_and_loses_its_rows`.

**Cost.** Sixty lines that are frozen.
