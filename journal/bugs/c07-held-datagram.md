# C7: a datagram that was held for 49.7 days looked fresh

**How it showed.** In a test, someone with no key held a datagram back, forged a reset so that its session fell idle, and delivered it once
its stamp had wrapped round.

**Found by** a review.

**Cause.** Sessions had no end, and stamps have 32 bits.

**Fix.** Nothing is taken on a session that is two days old. A node calls again for new keys after one.

**Cost.** One handshake a day for each pair of nodes.

**Test.** `a_datagram_that_is_held_until_its_stamp_wraps_is_not_taken`, which is the first case, and
`keys_are_changed_before_they_expire_and_no_message_is_lost`.
