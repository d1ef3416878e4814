# E21: after an outage, `for 8 s` was true 0.3 s into a new spell

**How it showed.** A spell ended while the controllers were away, and another began as they came back. The timer went on from
where it was.

**Found by** a review.

**Cause.** Only a command resets a timer, and none came.

**Fix.** The plan says which states are timers. A gateway starts a timer again once no answer has said that its atom holds on
readings of the last 3 s. The second beyond the lease is so that a lapse on poor links does not keep a long timer from ending.

**Cost.** After an outage or a missing reading of about 3 s, a `for` that was true is false for its whole time again. A dip within
a shorter outage can still be missed. Slices have a new kind of state; those from before still read as they did.

**Test.** `a_timer_starts_again_once_nobody_has_watched_it_for_a_while`. The first case now passes.
