# A restore lifted a tag without asking, though the keepers knew of later revisions

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U4 of the list of a79917ef. A crew's tag was saved after the backup, and every keeper was lost. `restore` asked nothing, and the inverter started.

**The cause.** The command looked for later changes only in the history, which was what had been lost.

**The fix.** While there is a loss, the history gives `lost_up_to`, the highest revision that any controller has shown. If that is beyond the backup, the command asks. The keepers
[refuse it](a-restore-undid-what-was-saved-while-it-asked.md) if they hear of that only after the command has looked. They still cannot ask about changes that no controller shows.

To ask after every loss would have broken a script that restores a backup which lacks nothing.

**Its test.** `a_restore_asks_before_it_undoes_changes_that_the_keepers_have_lost`.

**Its cost.** A script that restores an outdated backup after a loss needs `--yes`.
