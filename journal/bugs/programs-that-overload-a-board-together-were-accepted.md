# Programs that overload a board only together were accepted

**Found by** the engineer (a model) who made programs deployable apart.

**How it showed.** Two programs each fitted a board's link, and their sum did not. `check` warned of that, and `deploy` saved the second with no word.

**Cause.** The planner compares each program's load with the boards, and nothing in the keepers added them up.

**Fix.** A deploy, a promotion or a new grid model is judged by the same sum as `check` gives, and is refused without `--insist`. A patch is not, since the sum walks the whole grid.

**Cost.** One more prediction of loads for each such change, if several programs run.

**Test.** `programs_that_overload_a_board_only_together_are_refused`.
