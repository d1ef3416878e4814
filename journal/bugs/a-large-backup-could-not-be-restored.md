# A large backup could not be restored

**How it showed.** After three deploys of large grid models, `backup` wrote 215 MB and reported success. With every keeper lost, `restore` was refused: a request may have 64 MiB.

**Found by** the model that tried each stated limit from both sides. Its first try passed, because its filler compressed to nothing.

**Cause.** A restore is one request, with all the grid models that are kept, deflated and then in hex. Only schedules and old records were sent apart.

**Fix.** An administrator's restore is bounded only by the leader's memory. One that does not fit is read to its end and refused, with the setting to raise. The command allows it time by its size, as it does a schedule.
To leave the older models out was turned down on paper: it loses the rollbacks, and one model with its facts can still be too large.

**Tests.** `a_restore_may_be_larger_than_any_other_request`, and the story `a_large_backup_cannot_be_restored`.

**Cost.** A leader needs four times the request in spare memory, so keepers that were nearly full may need a higher `memory_mb` for their restore.
