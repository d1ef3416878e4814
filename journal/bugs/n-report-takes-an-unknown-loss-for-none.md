# `report` counted an unknown loss as none

**How it showed.** An inverter that lost 78% of its energy stopped saying what it could have produced. Its `lost_percent` fell to 20, and its feeder's to 66, with no mark.

**Found by** a tester.

**Cause.** The loss of the time in which it was known was divided by the energy of all the time.

**Fix.** The history keeps what was produced while the loss was not known. The report shows it as `unassessed_kwh`, and leaves it out of the share.

**Cost.** One more column in `devices`, `totals` and the report. In older files, a minute or a day whose loss was partly known still counts as wholly known.

**Test.** `energy_whose_loss_is_not_known_does_not_count_as_having_had_none` and `a_report_has_all_that_is_known_of_inverters_and_nothing_of_meters`.
