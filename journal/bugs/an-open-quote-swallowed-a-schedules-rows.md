# An open quote swallowed a schedule's rows

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A file with a stray quote in a column of notes was saved, and the inverters after that line had no envelope.

**Cause.** The CSV library accepts any quoting. Grid files are checked against their text, but a schedule is read as a stream.

**Fix.** A cell is refused if a later line of it has as many separators as a row.

**Tests.** `an_open_quote_swallows_no_row`. **Cost.** None.
