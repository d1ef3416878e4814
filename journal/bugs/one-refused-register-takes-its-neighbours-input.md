# One refused register takes away the input beside it

**How it showed.** A meter refused a register that the program did not read. The voltage beside it was missing for good, and the feeder failed safe.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. A map joins neighbouring registers in one read, and nothing splits a read that is refused.

**Fix.** From the second refusal running, each point that was not given is read by itself. Those that are then given are joined again, so a broken register costs two more requests, and not one for each point.
To retry within the poll was rejected, since signs of life must be read before the values that they date.

**Test.** `a_refused_register_costs_only_its_own_input_and_the_rest_are_still_read_together`, and the story `one_refused_register_takes_its_neighbours_input`, in `testbed/checks/bugs`.
