# A stop that was given with no leader was dated by the next

**How it showed.** Row O15 of the list of a79917ef. The stop was said to be in force only since the election, and was signed by the keepers.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A stop's piece must be the same from every keeper, so it has no time and no signature. The next leader had only that piece.

**Fix.** The keeper that takes such a stop makes its line of the history, and tells the others until it is saved.

**Tests.** `a_stop_that_was_given_with_no_leader_keeps_its_time_and_its_operator_whoever_saves_it`, and the story `stop_with_no_leader_is_dated_by_the_next`.

**Cost.** Five messages a second to each other keeper, for each such stop.

## A keeper led before it was told

The story then failed in the full tests, and in 5 of 44 more runs. A restarted keeper can lead within 50 ms, and the line was sent every 200. Now it also goes ahead of each answer to a keeper that seeks a leader, and the story passed in 48 runs of 48.
A test on the keepers' bench passed without that, so it was not kept.

**What is left.** If every keeper that knew of it restarts first, the stop is still dated when it is found.
