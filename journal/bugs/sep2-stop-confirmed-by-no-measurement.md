# By IEEE 2030.5, a stop was confirmed by readings that did not measure the whole device after it

**Found by** testers (models) who wrote none of the code. Row C5 of the list of d9c0dde5.

**How it showed.** `poletop overrides stop` exited with 0 while an inverter ran, on any of these:

- an average that was labelled with the period that was just beginning, or only with the time of its last update;
- a value that its own quality flags called estimated, interpolated or a forecast;
- a maximum of *imports*, which says nothing of exports;
- one of a home's two inverters. The last to be posted was taken for the home's whole power.

**Cause.** The flow that a limit was held against was simply the sample of the input `power` or `site`. That was dated by whatever the client gave as a start,
heeded one quality bit, netted maxima as if they were averages, and told meters apart only by unit, phase and direction.

**Fix.** A period that has yet to end is from the future. An average with no period covers the time since the post before. A value that was not measured is no reading.
An inverter's flows are kept for each usage point and summed, and there is no sum while a declared one is missing. The flow under a limit is worked out from the meters
themselves, for the direction that the limit bounds, so a maximum counts only in its own direction.

**What was hard.** Some clients declare their points anew, under new mRIDs, each time that they start, and never delete the old ones. To sum those would double the power.
So a point that has not been posted since its twin began is taken to be that twin. For the input that holds at once. To confirm a stop it must have been silent for a post and a half, since until then it could be a second inverter.

**Test.** In `utility/src/driver/telemetry/tests.rs`: `an_average_is_never_dated_later_than_the_time_that_it_covers`, `a_maximum_bounds_only_the_flow_in_its_own_direction`,
`two_inverters_add_up_and_neither_speaks_for_the_other`, `a_point_that_is_declared_anew_is_not_a_second_inverter` and `a_reading_that_is_undated_not_measured_or_from_the_future_is_none`.
The stories `average_from_before_the_stop_confirms_it`, `estimated_reading_confirms_the_stop` and `stop_is_confirmed_by_one_of_a_homes_two_inverters`.

**Cost.** A client that labels its averages with the coming period now gives no readings, and `status` says why. One that posts only maxima of its forward flow confirms a limit on
generation only if the grid model says `forward = out`. One that posts the same inverter at two points has its power counted twice.
