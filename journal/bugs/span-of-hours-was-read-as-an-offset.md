# A span of hours in a schedule was read as an offset

**How it showed.** Rows for `2027-01-11 12:00-12:30` and on were saved for the next night, with no word, whatever `--zone` said.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `-12:30` is well formed as an offset from UTC.

**Fix.** An offset west of UTC that no zone has is refused. So is a file in which every start could be a span as long as `--each`, if their offsets are not those of `--zone`, or with none differ. To refuse each such time was weighed, but `04:00-06:00` is how a file from Chicago writes its mornings.

**A regression.** At first any early hour counted, whatever the rows' length. A second tester (a model) showed that daily rows across a change of the clocks were then refused. See `sound_files_that_look_a_little_like_those_mistakes_are_saved`.

**Cost.** With no `--zone`, one lone span that ends on a whole hour of the morning still reads as a time, which it equally is.

**Still open.** Since that change, spans of another length than `--each` are read as offsets again. `known_issue_spans_of_hours_are_refused_whatever_the_length_of_a_row` shows it.

**Tests.** `a_span_of_hours_is_not_taken_for_a_time_with_an_offset`, and the story `span_of_hours_is_read_as_an_offset`.
