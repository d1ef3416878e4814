# A restore undid what others saved while it waited for its answer

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U4 of the list of a79917ef. `restore` listed one change and asked. A deploy and a cap of 0 kW were saved before the answer, and both were undone.

**The cause.** The request did not say which revision had been shown. Even if it had, `based_on` looked only for deploys, and a restore also undoes facts.

**The fix.** Without `--yes`, the command sends the last revision that it showed. The leader refuses a restore that would undo any later change, or a loss beyond it. Overrides, schedules and
revocations do not count, since a restore leaves those alone.

**Its test.** `a_restore_undoes_nothing_later_than_the_revision_that_its_operator_knew_of`.

**Its cost.** Where facts are saved every few seconds, a restore needs a quick answer or `--yes`.
