# Listing a long schedule aborted one leader after another

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** 950,400 rows for one inverter were within every limit. A viewer's `schedule --of` then aborted each leader that had 512 MB. The fix of row L1 had
missed it.

**The cause.** The listing expanded every row into a map of strings.

**The fix.** It is read as a stream, and given in pages, which the command joins. A gateway still expands its own rows, to 56 MB at most.

**Its test.** `a_long_timetable_is_listed_in_pages`.

**Its cost.** An API client that lists over 20,000 values of one device must follow `more_from`.
