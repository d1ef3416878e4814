# A fail-safe for want of a reading skipped catching up

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A storm took an area's uplink and its sensors, and a tag and a stop were saved. Both returned together. Within 0.1 s an inverter had full power, and the tagged switch was closed for good.

**Cause.** Hosts had answered throughout, with the fail-safe. Only an answer that lacked a *gateway* counted as a lapse, so nothing asked the leader.

**Fix.** An answer counts as a lapse whenever the output's cell is marked, as it is for want of a reading. While a `hold` output waits, it still takes answers that have no value, or a command that ended and began again meanwhile would be swallowed.

**Rejected, untried.** Counting every fail-safe is simpler. But a rule such as `limit(B, 10) if V < 1.05` gives no candidate in ordinary running, and with no leader each return would take 15 s.
States are left as they were, since one that waited would miss the reading that has just returned.

**Tests.** `an_output_that_has_lacked_a_reading_catches_up_first_and_one_that_had_no_candidate_need_not`, `a_hold_command_that_ends_and_comes_again_during_that_wait_is_sent_after_it`, and the story `failsafe_for_want_of_a_reading_skips_catching_up`.

**Cost.** After a reading or a schedule's row has been missing for 0.7 s, its outputs return later by a round trip to the leader, or by 2 s with no leader.

**What is left.** An output that has no candidate for want of an `optional` reading is in service, so it does not wait.
And an uplink that returns over 2 s after the sensors finds an island that is running by what it has.

**A tester of this fix** (a model) found that with no leader the wait was the full 15 s, so that a cut and a `hold` command of 6 s were never written. An output whose hosts have answered throughout now waits 2 s.
The test is `with_no_leader_it_waits_only_two_seconds_unless_its_hosts_were_silent_too`.
