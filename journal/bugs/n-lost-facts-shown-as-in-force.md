# After a restore, the backup's facts were shown as in force

**How it showed.** All the keepers were restored from a backup with a cap of 4 kW, while the grid ran a later cap of 0. `status` said that changes were lost. But SCADA served the 4 as valid,
and the deploy that ended the loss said that no setpoint would move, and asked nothing.

**Found by** a tester.

**Cause.** A keeper counted as current if it had all that its leader had. A preview compared the change with the keepers' own program and facts.

**Fix.** From a loss until the deploy that answers it, every view is marked as not current, and a preview says that the effect is not known, which needs confirming.

**Cost.** In that time SCADA serves no valid value, and no alarm about the grid is cleared.

**Test.** `after_a_loss_no_answer_passes_for_current_and_no_preview_for_harmless`.
