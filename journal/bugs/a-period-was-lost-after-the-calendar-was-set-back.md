# The historian lost a period if its calendar was set back in a round, and it then crashed

**Found by** a tester (a model), by reading. It is row K114, and a test has now shown it.

**Cause.** A round stores minutes in the order of their times, and a cursor stands for all of a gateway's earlier periods. After a step back, a later period had an earlier minute, and was stored first.

**Fix.** All that is waiting is stored before a page that goes back in time is taken.

**Cost.** After such a step, some minutes are stored in two batches.

**Test.** `no_period_is_lost_in_a_crash_after_the_calendar_was_set_back_between_two_pages`, which failed before.
