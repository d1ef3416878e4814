# A restore after a stopgap deploy drops the backup's `kept` states and earlier programs

**How it showed.** Every keeper was lost. An administrator deployed, as the alarm suggests, and then restored. A tripped inverter that was on its way to a new gateway got 100 kW, though the backup had its latch. None of the backup's deploys could be rolled back to.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. `is_ahead` in the keeper's restoring compares revisions, and any deploy after a leap has the higher. The backup's deploys, holds and states are then dropped, and not merged.

**Fix.** Not yet fixed.

**Test.** The stories `restore_after_a_stopgap_deploy_lifts_a_moving_devices_latch` and `restore_after_a_stopgap_deploy_drops_the_backups_earlier_programs`, in `testbed/checks/bugs`.
