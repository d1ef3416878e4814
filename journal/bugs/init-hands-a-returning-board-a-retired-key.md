# `init` leaves a returning board its retired key

**How it showed.** A bus was out of the grid while all keys were rotated. When it was put back, `init` said nothing, and its gateway was never admitted.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. `fits` ignores a key's generation, and `rotate issue` passes over folders that the grid lacks.

**Fix.** A board that the last grid lacked gets a new key, unless its own is of the latest generation. An enrolled board must enrol again, as after any rotation.

**Test.** `a_board_that_was_out_of_the_grid_during_a_rotation_gets_a_new_key_and_no_other_does`, and the story `init_hands_a_returning_board_a_retired_key`.

**Cost.** None. If the old key was not retired, it still works.
