# A span of hours in a schedule was read as an offset

**How it showed.** Rows for `2027-01-11 12:00-12:30` and on were saved for the next night, with no word, whatever `--zone` said.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `-12:30` is well formed as an offset from UTC.

**Fix.** An offset west of UTC that no zone has is refused. So is a file in which every time could be a span, if their offsets differ from each other or from `--zone`. To refuse each such time was weighed, but `04:00-06:00` is how a file from Chicago writes its mornings.

**Cost.** A file with nothing but early hours of several zones must write their seconds. With no `--zone`, one lone span that ends on a whole hour of the morning still reads as a time, which it equally is.

**Tests.** `a_span_of_hours_is_not_taken_for_a_time_with_an_offset`, and the story `span_of_hours_is_read_as_an_offset`.
