# A span of hours is read as an offset

**How it showed.** Rows for `12:00-12:30` and after were saved 12.5 to 16 hours late, with no warning.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Any offset of up to 25 hours is taken, though no zone has it, and it beats `--zone`.

**Not fixed.** The story `span_of_hours_is_read_as_an_offset` shows it.
