# A restore after a stopgap deploy forgets the `grid put`s

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter was derated to 2 kW with `grid put`. Every keeper was lost, a stopgap was deployed, and the backup was restored. `deploy --grid` of a folder from before the put gave it 5 kW, with no question. With no stopgap it was refused.

**Cause.** When the keepers have a later deploy than the backup, `recovery` in `keeper/src/job/restoring.rs` begins from their own content. It takes the backup's deploys and models, but not its marks of patches.

**Fixed** [with three others of its kind](patches-were-forgotten.md), which has the fix and its cost. The story `restore_after_a_stopgap_deploy_forgets_the_grid_puts` tests it.
