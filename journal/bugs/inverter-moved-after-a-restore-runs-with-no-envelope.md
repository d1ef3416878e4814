# An inverter that is moved after a restore runs with no envelope

**How it showed.** Its row of 2 kW was in the backup. One later save, for another device, was lost with the keepers. After the restore it was moved, and its new gateway wrote 100 kW.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Restored keepers keep the backup's number of saves, so each booklet that they cut is older than the gateways' and is refused. The gateway does not wait, though its permit names another digest.

**Fix.** Editions are ordered by their plans before their saves, so the restored keepers' booklets arrive. A gateway that has a later save takes from one only the rows of
devices that are new to it. To number the restore as a new save was rejected, since it would put replaced rows back everywhere.

**Test.** `a_device_that_comes_after_a_restore_gets_the_keepers_rows_and_the_others_keep_the_lost_save`, and the story `inverter_moved_after_a_restore_runs_with_no_envelope`.

**Cost.** Each gateway is sent one booklet after such a restore. A moved device gets the backup's rows, and not those of a lost save.
