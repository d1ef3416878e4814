# A simulation's profile took the place of the real grid's

**How it showed.** An operator with a real profile followed the tutorial's `run --live --profile`. A real `poletop stop` then said that 15 of 15
devices had confirmed it, all of them simulated. This is row O10 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The run moved the default profile aside and put its own there, and said nothing.

**Fix.** A run's profile has a file of its own, `run.toml`, which commands use only if there is no `profile.toml`. With a real profile in place,
`--profile` with no file is refused. `scripts/demo` then names its profile in each command that it suggests.

**Weighed and left.** To let the run go on while the real profile wins would be worse: the tutorial's `put` and `deploy` would go to the real grid.

**Cost.** On a machine with a real profile, the tutorial needs `--profile FILE` on each command.

**Test.** `a_live_run_does_not_stand_in_for_the_operators_own_grid`.
