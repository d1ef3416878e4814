# A backup with a timed row that its program needs could not be restored

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A row was put `--for` a time, and a program's fail-safe needed it. Running keepers keep such a row past its time, and `backup` succeeded. Once every keeper was lost, each restore was refused with "`limit` has no fail-safe value", and no option helped. A backup that is taken before the row's time runs out becomes as useless afterwards.

**Cause.** `still_standing` in `crates/control/keeper/src/job/restoring.rs` leaves out every row whose time has run out, whether or not the program can do without it. It could give such rows a lifetime of zero, and let the keepers end them as usual.

**Fix.** If the restore is refused without its overdue rows, it is tried with them, and each fact's are then left out if they can be. Those that stay have no time left, so the keepers end them as soon as the program allows, with the usual alarm. To bring all of them back for a moment was simpler, but an old `exempt` would then act once more.

**Cost.** Such a restore takes a compile for each fact with overdue rows.

**Test.** The story `a_backup_with_a_needed_timed_row_cannot_be_restored`.
