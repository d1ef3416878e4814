# An inverter that is moved after a restore runs with no envelope

**How it showed.** Its row of 2 kW was in the backup. One later save, for another device, was lost with the keepers. After the restore it was moved, and its new gateway wrote 100 kW.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Restored keepers keep the backup's number of saves, so each booklet that they cut is older than the gateways' and is refused. The gateway does not wait, though its permit names another digest.

**Fix.** Not yet fixed.

**Test.** The story `inverter_moved_after_a_restore_runs_with_no_envelope`, in `testbed/checks/bugs`.
