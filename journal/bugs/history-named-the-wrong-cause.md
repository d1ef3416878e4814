# `why --at` blamed a controller for a schedule's gap, and a voltage for a cap

**How it showed.** A gap of 5 s in an envelope was put down to a controller that was "cut off or starting". An inverter that a fact held at 0 was said to be held while a bus was close to its limit, under a program that reads no voltage.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A period had only a schedule's last row. And the sentence preferred a high voltage to the rule that had won.

**Fix.** A period says whether a schedule had a gap, as it does of a sensor. The files have the inputs that the winning rule can depend on, and a voltage is named only if it is among those, or the rule is not known.

**Cost.** One more column, `rule_inputs`. **Test.** The story `history_names_the_wrong_cause`, which failed before.
