# An alarm cleared just as its optional reading was lost

**How it showed.** Inverters stayed over the level of an `alarm` view while their readings came and went. In 5 of 2,178 losses the alarm was logged as
cleared. This is row H5 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The historian learnt a view's rows from one answer, and which readings were lost from another. The keeper may make those from different
surveys, and a reading can end between them.

**Fix.** The answer for an `alarm` view names the readings that it was worked out without. A reading counts as lost if any answer of the look lacked
it.

**Weighed and left.** To clear an alarm only at the second look that lacks it would make this rarer, and no less possible.

**Cost.** That answer grows by the id of each device that it could not read.

**Test.** `a_reading_that_an_alarms_view_lacked_is_lost_though_the_devices_answer_had_it`, and for the keeper's side
`a_gateway_is_not_taken_for_dead_until_a_standby_would_have_shown_it_and_an_alarms_view_then_names_it`.
