# A crash and a dark area keep the stop from an aggregator's other homes

Found by a tester (a model) who wrote none of the code.

**How it showed.** `py20305` spoke for one home in a healthy area and 30 in a dark one. The server crashed, the stop was given, and the server started with its own disk. 50 s later the healthy home still exported 1.5 kW, after over 300 hang-ups. With one dark home, the stop came in time.

**Cause.** `Bookmark::finds_the_disk_behind` (`crates/control/utility/src/bookmark.rs`) doubts the disk after any crash that a change follows, and a doubted home's requests are hung up on. The client spends over a second on each such home at each poll, before it acts on any.

**Fix.** A disk is not doubted for a later change if its seal is of this boot, and neither its database nor its seal has been made anew since. The system keeps those two times, and no copy can set them.

Two other cures were thought through and dropped. To have the server save a mark with the keepers after each change would double the history. To give a doubted home 0 would cut it needlessly, and for `connect` would switch it off.

**Left.** After a loss of power the disk is doubted as before.

**Story.** [`a_crash_and_a_dark_area_keep_the_stop_from_an_aggregators_other_homes`](../../testbed/checks/bugs/tests/connectors/a_crash_and_a_dark_area_keep_the_stop_from_an_aggregators_other_homes.py)
