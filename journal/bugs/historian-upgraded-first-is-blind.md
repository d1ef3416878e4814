# A historian that was upgraded first raised no alarm about the grid

**How it showed.** The changelog allows that order. With keepers of ca7f9eb1, every look failed. This is part of row U11.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** It asked for sums by feeder, which those keepers refuse as an unknown parameter.

**Fix.** On that refusal it asks for every device, as it used to. Keepers of 88f3375 must be upgraded first.

**Test.** The story `historian_upgraded_first_is_blind`, in `testbed/checks/bugs`.
