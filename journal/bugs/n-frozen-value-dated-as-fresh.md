# A register map dated a frozen value as fresh

**How it showed.** A logger came back between two requests of one poll. A value that was 6 s old reached a setpoint.

**Found by** a tester.

**Cause.** Registers were read in order of address, so a value could be read before the sign of life that dated it.

**Fix.** Signs of life are read first.

**Cost.** None. If two requests each hold both a sign and a value, the first one's value can still be misdated.

**Test.** `signs_of_life_are_read_before_the_values_that_they_date`. The first case now passes.
