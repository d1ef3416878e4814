# A full disk forgot a trip

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter tripped a `kept` latch while its gateway's disk was full. When there was room again, it got full power.

**Cause.** A jump that the disk had not taken was given up after 4 s, and a test demanded that.

**Fix.** The jump waits as long as the disk does, while the state is missing. A later command takes its place.

**Tests.** `a_kept_state_that_cannot_be_saved_is_missing_and_then_makes_the_last_jump_that_was_asked_for`, and the story `gateway_with_a_full_disk_forgets_a_trip`. **Cost.** None.
