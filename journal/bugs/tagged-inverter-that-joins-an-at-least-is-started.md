# A tagged inverter that joins an `--at-least` is started

**How it showed.** `grid put` moved a bus to a feeder that had an `--at-least 4`. Its tagged inverter went from 0 to 4 kW, with no question and no warning.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Facts are compared only with a new override's pieces, and not with those that one gains by a deploy.

**Fix.** A deploy, patch, rollback or promotion compares what the `at_least`s in force overrule before it and after it. Each fact that is overruled at a new device needs leave, as one that loses its effect does, and the preview says so.
That also covers a program that first gives a fact its effect.

**Tests.** `a_deploy_sets_an_at_least_against_a_fact_only_with_leave`, and the story `tagged_inverter_that_joins_an_at_least_is_started`.

**Cost.** While an `at_least` is in force, a deploy without `--yes` binds the grid twice more.
