# A damaged file of the history stopped reports, or falsified them

**How it showed.** One file that was cut short made `report` fail, and stopped the totals for good. About one flipped bit in eight gave
another report, with no warning.

**Found by** a tester.

**Cause.** The files had no checksum, and an error in reading one ended the whole task. An error of upkeep was forgotten a round later.

**Fix.** Each file has a checksum in its footer. A damaged one counts as absent and raises an alarm, and totals are worked out again from
their minutes. Upkeep is tried every round until it succeeds.

**Cost.** About 100 bytes for each file. Older files have no checksum and are still read. If the totals of a date whose minutes have expired
are damaged, that date is a gap.

**Test.** `a_damaged_file_is_a_gap_and_never_another_figure`. Both first cases say OK.
