# E13: a full disk froze a `kept` state, which was still reported as good

**How it showed.** A ramp that must drop on over-voltage stayed at full power for as long as the disk was full. It dropped when
the disk was back, 5 s after the voltage was normal.

**Found by** a review.

**Cause.** A jump waited for the disk without limit, and the old row was reported meanwhile.

**Fix.** A state whose jump has waited for 1 s is missing until the disk works again, so what depends on it fails safe. The jump
is given up 4 s after the rules last asked for it.

**Cost.** A sync that takes over 1 s causes a fail-safe. An event that comes and goes while the disk is full is not remembered.

**Test.** `a_kept_state_that_cannot_be_saved_is_missing_and_its_old_jump_is_never_made`. The first case now passes.
