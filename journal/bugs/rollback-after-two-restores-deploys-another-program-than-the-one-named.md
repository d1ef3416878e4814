# After two restores, a rollback deploys another program than the one named

**How it showed.** Monday's backup was restored, and then Tuesday's. `rollback 2`, which `history` listed, exited with 0 and deployed revision 1: 100 kW for 20.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. The second restore drops its backup's deploys, since the keepers' revision is higher. `roll_back` takes the newest deploy that it has at or before the number.

**Fix.** Not yet fixed.

**Test.** The story `rollback_after_two_restores_deploys_another_program_than_the_one_named`, in `testbed/checks/bugs`.
