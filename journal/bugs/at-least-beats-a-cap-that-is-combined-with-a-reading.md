# An `--at-least` beats a cap that is combined with a reading

**How it showed.** Under `min(Cap, ...)` a cap of 0 held an inverter down. An `--at-least 4` started it with no question.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `restraints` leaves out every rule whose value has a reading in it.

**Fix.** Such a rule is run without its readings too, and gives its *ceiling*: the most that it could give on any readings, by interval arithmetic. A fact holds a device if that is below the `at_least`.

Asking whenever a fact feeds such a value was rejected. Every feeder's ceiling on voltage would then have stopped each script.

**Tests.** Three more rules in `an_at_least_overrules_a_fact_only_with_leave`, and the story `at_least_beats_a_cap_that_is_combined_with_a_reading`. `an_at_least_needs_no_leave_for_a_fact_that_readings_can_outweigh` shows the other side.

**Left.** An input's declared range is not used, so `Share * P` counts only at a share of 0.
