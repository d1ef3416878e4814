# A backup through a symbolic link replaced the link

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** On a79917ef the command exited with 0, and the file on the other storage stayed old.

**The cause.** The new file was renamed over the path as it was typed.

**The fix.** The path is resolved first. A link that leads nowhere is still replaced.

**Its test.** `a_backup_is_replaced_only_by_one_that_has_all_its_changes`.

**Its cost.** None.
