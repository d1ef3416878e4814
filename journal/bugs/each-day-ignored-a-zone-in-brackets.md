# `--each 1d` ignored a zone in brackets

**Found by** a tester (a model) who wrote none of the code. A row from `2027-03-28T00:00+01:00[Europe/Berlin]` lasted 24 hours, and so an hour into the next day.

**Cause.** The time was read by its offset, and the day's length by `--zone` alone.

**Fix.** The cell's own zone comes first. One that the system does not know is refused.

**Test.** Three more cases in the test of `--each` in `schedule/src/tests.rs`. **Cost.** None.
