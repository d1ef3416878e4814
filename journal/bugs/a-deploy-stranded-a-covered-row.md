# A deploy stranded a covered row

**Found by** a tester (a model) who wrote none of the code. It is part of row A8 of the list of `a79917ef`.

**How it showed.** A feeder was deleted that a lasting row named, under a timed one. The timed row could then never end.

**Cause.** Only the rows in force were checked.

**Fix.** A deploy checks each layer of covered rows as a put of them would be, so a narrower range or a new column is caught too.

**Tests.** `no_deploy_strands_a_row_that_a_timed_one_covers`. **Cost.** A deploy reads each fact that has timed rows once more.
