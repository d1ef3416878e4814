# A case passed with a misspelt file

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** `poletop test` passed a case that expected a fail-safe, only because its readings were in `powr.csv`. It also passed `expect = {}`, and took `nan` as a reading.

**Cause.** Names in the case were checked, and these three were not.

**Fix.** Each is an error. A file that looks like no missing input is still ignored, since programs can share a folder.

**Tests.** The story `test_passes_with_a_misspelt_file_of_readings`. **Cost.** None.
