# Under a stop a shared output has a crew's tag refused

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 2.

**How it showed.** Two programs shared an output, and a tag would have widened one's fail-safe. Under a stop it was refused, and the inverter started at the lift. With other names for the programs it was saved.

**Cause,** by reading. `stopping::check` blames the fail-safe of every program that has the output. `halt_for` (`crates/control/keeper/src/job/halting.rs`) takes the last by name, and has all its rules overlook the tag before it tries the next.

**Fix.** Only a fail-safe that some fact bears on is blamed. Once the change compiles, each halt that it can do without is dropped.

**Test.** The story `under_a_stop_a_shared_output_has_a_crews_tag_refused`, in `testbed/checks/bugs`.
