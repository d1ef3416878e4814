# B7: an operator held off their own revocation

**How it showed.** An operator kept sending large files that were refused. They filled the queue, and the administrator's
revocation was turned away.

**Found by** a review.

**Cause.** All operators shared 64 places, and were served in order of arrival.

**Fix.** Each operator has 64 places, and operators take turns. A revocation waits for one job of each other operator at
most.

**Cost.** Changes of different operators that wait at the same time may be saved in another order than they came.

**Test.** `an_operator_who_fills_the_queue_holds_up_their_revocation_for_one_compile`. The first case now passes.
