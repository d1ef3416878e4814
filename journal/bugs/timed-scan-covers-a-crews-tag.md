# A scanned off covered a tag that was saved at that very moment

**How it showed.** A toggle had a `column` and `for_s`. A crew's tag was saved between the outstation's look and its put, and stayed covered for ten minutes.

**Found by** a tester (a model) who wrote none of the code, on `cedf4751`.

**Cause.** A put had no condition.

**Fix.** A put may name the newest row that its sender has seen, in `based_on`, and the keepers refuse it if its key has a later one. A toggle always does, unless it is meant to cover.

**Cost.** The keepers must be upgraded before the outstation.

**Test.** `a_put_that_names_a_revision_covers_no_later_row`, and the story `timed_scan_covers_a_crews_tag`.
