# `init` leaves a returning board its retired key

**How it showed.** A bus was out of the grid while all keys were rotated. When it was put back, `init` said nothing, and its gateway was never admitted.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. `fits` ignores a key's generation, and `rotate issue` passes over folders that the grid lacks.

**Fix.** Not yet fixed.

**Test.** The story `init_hands_a_returning_board_a_retired_key`, in `testbed/checks/bugs`.
