# A frozen device's old value passed for fresh if it came back in the middle of a poll

**How it showed.** A logger was frozen for 4 s, and came back between two reads of one poll. A setpoint was then computed from the value of 4 s before, for 0.2 s.
It showed with SunSpec's `available_kw`, and with a register map whose signs of life are inputs in two reads.

**Found by** a tester.

**Cause.** A change in a later read dated the values of earlier ones.

**Fix.** A change vouches only for what is read with it or after it. SunSpec's measurements are read before model 122, and its controls are read again if the measurements had stood still for 1.5 s.
If a map's change is seen only in a read that came after some of its values, it dates the next poll. A tester showed that this made a slow meter flap to its fail-safe, so that read then goes first.

**Cost.** A reading of such a map can be one poll older, when another of its signs takes over.

**Test.** `nothing_that_a_frozen_inverter_gave_passes_for_fresh_when_it_comes_back_in_the_middle_of_a_poll`, the same for a meter, and `the_sign_of_life_that_moves_comes_to_be_read_first`.
