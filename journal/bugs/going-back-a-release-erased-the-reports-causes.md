# Going back a release erased the report's causes

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The historian of 0.5.0 opened the folder of 0.6.0, and rewrote two days' totals without their causes.

**Cause.** We held that a new column needs no new format, since a file without it can be read. That forgot that the earlier release rewrites files with only the columns that it knows.

**Fix.** The folder is of format 2, and one of format 1 is marked so when it is opened. The rule beside the formats now says that any change needs a new number.

**Cost.** To go back, the historian's folder must be moved away too.

**Test.** The story `going_back_a_release_erases_the_reports_causes`, and `an_earlier_folder_is_closed_to_its_own_release_once_it_is_opened`.
