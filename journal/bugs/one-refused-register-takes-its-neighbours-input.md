# One refused register takes away the input beside it

**How it showed.** A meter refused a register that the program did not read. The voltage beside it was missing for good, and the feeder failed safe.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. A map joins neighbouring registers in one read, and nothing splits a read that is refused.

**Fix.** Not yet fixed.

**Test.** The story `one_refused_register_takes_its_neighbours_input`, in `testbed/checks/bugs`.
