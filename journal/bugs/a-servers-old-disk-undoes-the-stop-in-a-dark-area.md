# An IEEE 2030.5 server's old disk undoes the stop in a dark area

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under the stop, the real client `py20305` had a default of 0 W. Its area went dark, and the server came back from an image of its disk from before the stop, with the keepers up. The client was given the old default, and exported 1.5 kW. Release 0.6.0 told it nothing, and it stayed at 0.

**Cause.** `Fleet::recall` (`crates/control/sep2/src/records.rs`) takes whatever `clients.sqlite` has for what was last told, and `Controls::is_unknown` (`controls.rs`) then lets it be served. Nothing shows that the disk is the newest. By reading, a disk that failed to take the stop's record, or a loss of power within its second, does the same.

**Fix.** The disk keeps a bookmark: the server's claim to its seat, and the revision that it had followed 5 to 10 s before (`crates/control/utility/src/bookmark.rs`). A start compares that with the keepers'. If they have had a later start, or a later change and the disk is not from a clean stop, nothing that was recalled is repeated until the device's setpoints are written again. The doubt is kept too, so a second restart does not end it.

Trusting only a clean stop was rejected, since every crash would then hang up on aggregators with a home in a dark area. Bounding the old default by the keepers' overrides would need the gateway's rules in the server, and would miss a stricter program.

**Cost.** After a crash that is within 10 s of a change, or that is followed by one, a home in a dark area gets no answer, as in release 0.6.0. That ends its aggregator's poll. An image is still trusted if it was made over 5 s after a change that had yet to reach the device's gateway. A client that was shut out still gets the default that the disk has.

**Test.** `a_disk_is_behind_after_a_later_start_or_after_a_change_that_its_server_may_have_seen`, and the story.

**Story.** [`a_servers_old_disk_undoes_the_stop_in_a_dark_area`](../../testbed/checks/bugs/tests/connectors/a_servers_old_disk_undoes_the_stop_in_a_dark_area.py)
