# Reports lost energy and fail-safe time, and counted meters as customers

**How it showed.** An inverter that left out `available_kw` for a moment every 4 s had 3 of its 46 Wh recorded. One that was in fail-safe
for reporting no power had no time in fail-safe. A meter at a bus was listed as a customer, and its flow added to the solar energy.

**Found by** a tester.

**Cause.** A gateway threw away an input's tallies whenever its columns changed. The totals took every row that had an energy, and no other.

**Fix.** A gateway tallies each set of columns apart, and the historian adds them up. The totals and a feeder's sums have the rows of
inverters, all of them and no others.

**Cost.** A period can have several summaries for one input.

**Test.** `no_time_is_lost_when_a_column_comes_and_goes` and `a_report_has_all_that_is_known_of_inverters_and_nothing_of_meters`. The three
first cases say OK.
