# An `--at-least` beats a cap that is combined with a reading

**How it showed.** Under `min(Cap, ...)` a cap of 0 held an inverter down. An `--at-least 4` started it with no question.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `restraints` leaves out every rule whose value has a reading in it.

**Not fixed.** The story `at_least_beats_a_cap_that_is_combined_with_a_reading` shows it.
