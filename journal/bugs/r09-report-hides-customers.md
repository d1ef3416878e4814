# R9: `report` hid customers with no record

**How it showed.** One of a feeder's two customers was cut off all day. The feeder was said to be as well recorded as any other.

**Found by** a review.

**Cause.** The customers of a report were those that had rows. Nor was the time in fail-safe counted of one whose meter was silent.

**Fix.** Each day's totals have a row for every inverter of the grid model, with or without a record. The command leaves the cells of an unrecorded customer empty.
A feeder's trend had the same fault, so its rows now say how many of its inverters they cover, and the console says when that is not all.

**Cost.** The totals are written once more after each deploy.

**Test.** `a_report_counts_the_customers_that_have_no_record` and `a_trend_says_how_many_of_the_feeders_inverters_its_sums_cover`.
`report_hides_customers_with_no_record` says OK.
