# A stop that is obeyed is called contradicted after two poles die

**Found by** a tester (a model) who wrote none of the code, reading the change that asks each gateway once. That change caused it.

**How it showed.** An inverter took 1.5 s to show a stop, and both poles died meanwhile. The command exited with 4 after 5 s, and called it `CONTRADICTED`. Before the change it was confirmed in 2.6 s.

**Cause.** In `controller/src/directives/headcount.rs`, once a gateway has given an unsettled answer, each further host waits 3 s for its turn. The third's turn is at 6 s, and a count lasts 5 s. So the first answer stands as the last.

**Fix.** The turns for such a gateway are now at 2, 3 and 4 s.

**Cost.** Equipment that takes over 2 s to obey has its gateway asked by a second host.

**Test.** The story `a_stop_that_is_obeyed_is_called_contradicted_after_two_poles_die`.
