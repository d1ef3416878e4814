# A delete of no row said only that it was saved

**Found by** a tester (a model) who wrote none of the code. It is part of row A10 of the list of `a79917ef`.

**How it showed.** An operator who gave the wrong key was told "Saved", and the row stayed.

**Cause.** Such a delete is saved so that retries are safe, and nothing told the two apart.

**Fix.** It is still saved, and says that there was no such row.

**Tests.** `a_delete_of_no_row_says_so`. **Cost.** None.
