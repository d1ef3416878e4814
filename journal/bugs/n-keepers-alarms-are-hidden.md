# A follower's alarms reached nobody, and a ninth alarm cleared the first

**How it showed.** A follower could not compile the saved revision, and neither `status` nor the historian said so. With nine facts that could not end, the alarm of the first was logged as cleared.

**Found by** a tester.

**Cause.** With a leader, only its own status is shown, and that had its own last eight alarms.

**Fix.** A follower that has alarms tells its leader every 10 s, and the leader's status has them. It also has each fact that is overdue, for as long as it is.

**Cost.** A new kind of message between keepers. A follower's alarm may be missing from `status` for a moment after an election, or while it is not heard. A tester saw the historian clear it then.
So the historian clears no keeper's alarm for 12 s after any keeper's role has changed, nor one of a keeper that is not heard (`a_followers_alarm_is_not_cleared_while_the_leader_does_not_hear_it`).
The alarm of a keeper that cannot compile no longer names the revision, since each put then raised another. Only a tester's scripts check that and the 12 s.

**Test.** `the_status_has_a_fact_that_cannot_end_however_many_alarms_follow_and_has_each_followers_alarms`.
