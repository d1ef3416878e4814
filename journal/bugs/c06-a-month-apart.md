# C6: after 25 to 49 days apart, a session was dead for good

**How it showed.** A gateway called its controllers for 30 days before they came back. Every frame then looked weeks old.

**Found by** a review.

**Cause.** An unanswered call was repeated for ever with its first reading of the clock. Stamps have 32 bits, so the callee took the
caller's later stamps for earlier ones, and never corrected its estimate.

**Fix.** A call is made afresh each minute, and an answer to an older one is not taken. The estimate also forgets now: see
[C1](c01-slewed-clock.md).

**Cost.** One more first message of a handshake each minute, for each peer that is away.

**Test.** `a_call_that_is_answered_after_a_month_makes_a_sound_session`. The first case, on real processes, passes.
