# One damaged file stopped the historian, or silently lost history or alarms

**How it showed.** A minute that gave an I/O error stopped all recording. One bit of `cursors.json` skipped a gateway's history, one of `events.jsonl` hid an alarm, and one of `timezone` stopped every start. A short `readings.json` cleared an alarm whose sensor was dead.

**Found by** a tester.

**Cause.** Only Parquet files had a checksum, and only one that could be read counted as damaged.

**Fix.** A file that cannot be read is a gap, unless the machine is at fault. Each small file has a checksum and a second copy, the time zone is remembered, and pages and each line of the log have a checksum.
Any such damage to a small file or the log raises the alarm for damage. An alarm whose first line is damaged is listed from the line that cleared it, or is raised again if it still holds.

**Cost.** Small files are written twice. A checksum follows JSON as white space, so earlier builds and other tools still read it, but it must be removed from a file that is edited by hand. Earlier builds' files are read unchecked.

**Test.** The first four in the historian's `tests/mishaps.rs`.
