# A state that never rested swallowed each `hold` command after a fact

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** `open(I, 1) if heat(I, X), top(Top), X > Top` gave a command. The operator raised `top`, and lowered it 8 s later. No second command was ever written, and nothing had failed.

**Cause.** A new state is in doubt until it first rests, which an integrator never does. Each revision forgot what the last value had been given without. So the same old ramp seemed a new lack, and explained the gap.

**Fix.** A new revision keeps the ramps that the last value rested on. A fault gives a ramp a new name, so one that has really been set back still ends no command.

**Test.** `a_command_that_facts_end_and_give_again_is_given_anew_though_its_ramp_has_never_rested`.

**Cost.** None.
