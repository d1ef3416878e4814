# One schedule within the limit of a save aborted one leader after another

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L1 of the list of a79917ef. Ten million rows for one inverter take 10 MB. A leader with 512 MB aborted, and the command took the request to the next.

**The cause.** Checking and merging a timetable expanded all its rows, from one byte each to 56. The limits on size and memory were checked on the result.

**The fix.** Rows are read, merged and written as a stream, in the same format. The leader asks whether there is room for the entry before it copies the request, decodes it within its
spare memory, and refuses a device's rows that are over a gateway's limit before it reads any.

A check of each device's size would not have been enough. A timetable just under the limit still took 56 MB several times over, on each core at once, and at the followers too.

**Its test.** `merging_timetables_takes_little_more_memory_than_their_bytes`.

**Its cost.** A merge reads its rows twice. A file with over 1 MB of rows for one device is refused, even if most of them have ended.
