# A slip that loosens a cap halts `main`

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 2.

**How it showed.** A cap of 5 kW was changed to 9999999999, so that a total overflowed. It was saved, and the whole grid went to its fail-safes. The build before refused it.

**Cause,** by reading. `is_held_further` (`crates/control/keeper/src/job/halting.rs`) counts any new pair of device and value, even one that is looser than before, or than the device's other bounds.

**Fix.** A row with a number counts as a tag only if it turns some device off.

**Test.** The story `a_slip_that_loosens_a_cap_halts_main`, in `testbed/checks/bugs`.
