# A returning output waits for the rows of the whole grid

**Found by** the fault search, in seed 309881028. It was a known issue with no test. **Open.**

**How it showed.** Every controller and gateway lost power amid saves of a schedule and deploys, on harsh links. Over 120 outputs were then left in fail-safe, one for 9.9 s. Most read a maximum over all the grid's rows.

**Cause.** An output that has long lapsed returns only on an answer from after the leader says that all rows have settled (`Clearance::has_their_rows`). Of 13,000 answers that were held back, 11,900 were waiting to catch up.
One output had the leader's word after 0.9 s, but the answers' oldest readings were by then 1.5 to 3 s behind, so it had to wait on. I traced no more than that one, nor the few that were only waiting for their own rows.

**Not fixed.** To return sooner is to risk a value from a schedule that has been replaced. Quicker answers would need a change to the protocol.

**Test.** `known_issue_outputs_that_read_the_whole_grids_rows_return_in_time_after_a_blackout`.
