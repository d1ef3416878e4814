# A preview hid what a change loosens

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A preview said that 0 setpoints would move, of a deploy that raised every fail-safe to full power, and of one that failed everything safe because it forgot a `fresh`. A device that nothing set was said to rise from 0. `schedule --clear` lifted every envelope and asked nothing.

**Cause.** Only present setpoints were compared. Both sides were run on all that the gateways had, which they keep for the most patient program. No setpoint counted as 0.

**Fix.** `inspect/src/failsafes.rs` compares each program's fail-safes and the tightest of all, by the output's `take`, with the thresholds of setpoints. Each program is run only on readings that it could use. A reading that has just come hides a slow meter, so a shorter `fresh` is a large effect in itself. Devices that begin to be set are counted apart. `--clear` asks if the schedule has rows.

**Cost.** More deploys ask, and scripts must give `--clear` a `--yes`.

**Test.** The story `preview_ignores_that_a_reading_is_too_old_for_the_new_program`, the unit tests of `failsafes.rs` and `preview.rs`, and `a_preview_shows_a_looser_failsafe_and_clearing_a_schedule_asks`.
