# An `--at-least` was blamed for a tag's lost energy

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A tag held an inverter at 0, and an override raised it to 2 kW. The report charged the energy that was still lost to the override.

**Cause.** Withheld energy went to whatever had decided the value, whichever way it had moved it.

**Fix.** It goes to an override only if the limit stands at that override's upper bound.

**Cost.** None.

**Test.** The story `at_least_is_blamed_for_a_tags_lost_energy`.
