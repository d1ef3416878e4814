# An input of the equipment hid a state of the same name

**How it showed.** Equipment had once reported `level`, and a deploy declared a state of that name. The state was missing for
good, or the rules read the equipment's value for it.

**Found by** a tester.

**Cause.** The gateway preferred any sensor, because the plant plays states back in that way.

**Fix.** The assignment says what is a state, and that wins. The plant asks for its own kind of sensor.

**Cost.** None.

**Test.** `an_input_of_the_equipment_does_not_hide_a_state_of_its_name`. The first case now passes.
