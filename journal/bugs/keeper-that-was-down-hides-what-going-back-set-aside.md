# A keeper that was down hid what going back had set aside

**How it showed.** A cap was saved while one keeper was down. All went back a release, saved something, and were upgraded. The cap was neither in force nor listed.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Each keeper joins its own two logs, and the founder's copy is taken.

**Fix.** The others tell the leader the lines that its history lacks. To rank such logs by how much they list was rejected, since the best of the earlier logs must still win.

**Test.** `it_does_so_whichever_keeper_had_missed_a_change`, and the story `keeper_that_was_down_hides_what_going_back_set_aside`.

**Cost.** One more kind of message between keepers.
