# An area that was added since the backup ran on unseen after a restore

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A new area was deployed after the backup. Every keeper was lost, the backup was restored, and a cap of 2 kW was deployed. The new area's controllers went on computing 5 kW by the undone revision. `status` and `sites` did not show that they exist. A stop did reach that inverter, but did not count it. With keepers that have their disks, the inverter fails safe.

**Cause.** The restored grid model does not name those controllers, so nothing replaces their slices, and `recovery` in `crates/control/keeper/src/job/restoring.rs` calls the roll of only the gateways in the models that it knows. Controllers that call in with a slice of no known site raise no alarm.

**Fix.** Keepers that have lost their log raise an alarm that names each controller which polls them with an older slice and has no place in the plan. It ends when a grid model has that controller, or a minute after it falls silent.

**Why it is not failed safe.** That area is under the last program that its operators chose for it, with its own tags. The restored keepers know neither its devices nor their fail-safes, so they cannot plan for it.

**Test.** The story `an_area_added_since_the_backup_runs_on_unseen_after_a_restore`.
