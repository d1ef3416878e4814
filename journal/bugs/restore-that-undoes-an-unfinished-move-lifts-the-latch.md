# A restore that undid an unfinished move lifted a latch

**How it showed.** A tripped inverter was moved, and every keeper was lost before its gateway had let go. The restore gave it back, at full power.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** No permit had ever lacked the device, so the gateway took its row for one that a program had dropped.

**Fix.** A gateway that has been summoned takes such a row back, if its next permit names the device.

**Test.** `a_kept_state_outlasts_a_move_that_the_keepers_have_lost`, and the story `restore_that_undoes_an_unfinished_move_lifts_the_latch`.

**Cost.** If a program drops a state and brings it back between two permits, just as the gateway is summoned, the state goes on and does not start afresh.
