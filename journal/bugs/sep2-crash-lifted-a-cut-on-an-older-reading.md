# A crash of the IEEE 2030.5 server lifted a cut on an older reading

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A home posted an over-voltage and was cut. The server was killed, recalled the normal voltage from before, and gave the home full power.

**Cause.** Samples were saved once a minute, and whatever the file had was taken for the newest.

**Fix.** A post is on the disk before it is answered ([the decision](../sep2-unknown-is-never-free.md)). After a loss of power or a failed write the readings are dropped, since they may not be the newest. A reading now follows its LFDI, so a home that is renamed or moved to another gateway keeps it.

**Cost.** See the decision. If a write has stalled for over a second, and the server crashes before it ends, an older reading can still be recalled.

**Tests.** The story `a_crash_of_the_server_lifts_a_cut_on_an_older_reading`, which now waits for the save in either file. `a_server_that_is_started_again_goes_on_from_the_last_readings` kills the server just after a post is answered.
