# One "busy" answer gave a SunSpec inverter wrong setpoints for 10 s

**How it showed.** An inverter rated 5 kW and set to 4 kW answered one read of its settings with "busy". Its limit of 2 kW was at once written as 40%, which is 1.6 kW.
Another, whose `WMax` in model 702 was 0, got no limit and no fail-safe at all. And one "busy" answer for `WAval` caused a fail-safe.

**Found by** a tester.

**Cause.** A refused read counted as a model that the device lacks, so the rating took the setting's place, and a `power` without `available_kw` took that of a whole one.
The test for zero came after the choice between `WMax` and `WMaxRtg`.

**Fix.** A model that is refused counts as it last was. If it is busy before it has ever been read, nothing takes its place. The last `power` stands for 300 ms after any of its columns is first refused.
A tester showed that a slow inverter's one change could be used up in that time, so it is kept for the next poll.

**Cost.** An inverter that refuses model 122 gives its first `power` 400 ms later.

**Test.** `a_setting_that_is_refused_once_is_not_replaced_by_the_rating`, `a_setting_of_zero_in_model_702_gives_way_to_its_rating`, `one_busy_answer_does_not_take_the_available_power_away` and `a_measurement_that_comes_with_a_busy_answer_is_not_lost`.
