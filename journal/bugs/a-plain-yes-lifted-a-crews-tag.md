# A plain `--yes` lifted a crew's tag

**Found by** a reviewer (a model) who wrote none of the code, by reading it.

**How it showed.** A script needs `--yes` for any large change. The same flag let a deploy, rollback or removal take away the effect of a tag that had been put since the script was written.

**Cause.** `--yes` sent `"shelve": ["*"]`.

**Fix.** [The command must name it](../naming-what-a-change-ends.md), with `--shelve`.

**Cost.** Scripts that mean it need the flag.

**Test.** `a_change_of_program_that_lifts_one_tag_must_name_it`.
