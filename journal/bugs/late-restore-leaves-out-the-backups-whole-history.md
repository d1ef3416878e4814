# A late restore leaves out the backup's whole history

**How it showed.** After a loss and a stopgap deploy, 1,100 changes were saved. The restore exited with 0, and `history` had none of the backup's records.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Once the keepers' own history has been trimmed, any lower revision counts as archived.

**Fix.** The leader looks for the backup's last record in its archive too. If that lacks it, the restore joins the backup's history to up to 8 MiB of the keepers' own, and all
is archived afresh. A keeper that was off finds the restore in its history, and copies what that brought. Records that do not fit the restore's request follow it in batches, which ends
the limit of 32 MiB (row K93).

**Test.** `a_late_restore_puts_the_backups_history_before_what_the_keepers_have_archived_since`, `a_history_that_is_too_long_for_one_request_is_restored_whole`,
`restored_records_go_before_the_record_of_their_loss_and_a_keeper_that_missed_them_has_a_gap`, and the story `late_restore_leaves_out_the_backups_whole_history`.

**Cost.** A restore waits while the leader is copying its archive. A keeper whose archive has a gap for good asks another about it every 8 s.
