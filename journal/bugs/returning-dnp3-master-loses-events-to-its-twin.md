# A DNP3 master was taken for a broken link, and lost events in silence

**How it showed.** Its link ended before it had spoken again since its twin connected. It came back to no events and no flag.

**Found by** a tester (a model) who wrote none of the code, on `cedf4751`.

**Cause.** Such a connection is forgotten, and that was not noted.

**Fix.** The next new connection is told of a restart, so it reads everything afresh.

**Cost.** A lone master whose link breaks for the second time is told so too, though it has lost nothing.

**Test.** `a_master_that_was_taken_for_a_broken_link_is_told_of_a_restart`, and the story `returning_dnp3_master_loses_events_to_its_twin`.
