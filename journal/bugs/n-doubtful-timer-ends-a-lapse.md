# After a lapse, a cut came back for a moment on the word of a timer that was about to start again

**How it showed.** A lease had ended while the atom of `for 3 s` dipped. About a second into the new spell the output was written its cut again, for 0.1 s.

**Found by** a tester.

**Cause.** An answer that rests on such a timer may confirm the last command and change nothing. It was compared with the last command even when that had lapsed, and the device had its fail-safe.

**Fix.** A command that has lapsed cannot be confirmed.

**Cost.** The fail-safe lasts until the timer's gateway has heard of the dip, which is about a round trip.

**Test.** `a_command_that_rests_on_a_timer_in_doubt_renews_a_lease_but_begins_none`.
