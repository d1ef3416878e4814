# A master that repeated a number on each scan erased a crew's cap

**How it showed.** A master wrote 5 kW on each scan. A crew put a cap of 0, the next scan replaced it, and the inverter ran.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** [The fix for toggles](scada-scan-of-a-column-erases-a-crews-tag.md) had left numbers alone, since an outstation that has restarted could not tell a repeat. That was a wrong guess: the keepers' history has its last put.

**Fix.** A number that repeats the point's last is refused if an operator has since put another. After a restart the last is looked for among the 500 records before that row. A repeat also names the newest row that it has seen,
so it cannot cross with a crew's put. A new number still replaces any row, since somebody has chosen it.

**Cost.** To put the same number back on purpose, send another first, or delete the row. A point's first command after a start reads the facts.

**Tests.** `a_repeated_number_leaves_a_crews_later_row_in_force_and_a_new_one_replaces_it`, and the story `scada_scan_of_a_number_erases_a_crews_cap`, which restarts the outstation too. Both failed before.
