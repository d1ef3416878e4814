# C4: a large assignment never reached its gateway

**How it showed.** A gateway with 3,000 inverters was never served at 5% loss. One with 25,000 was never served at all. `check` accepted both.

**Found by** a review.

**Cause.** All the pieces of a long message went at once, none was sent again, and each try began afresh under a new number. A message of over 1,024
pieces was dropped with no sign.

**Fix.** The sender sends the first eight pieces and keeps the message. The receiver asks for those that it lacks, in a window that grows while they come
promptly, and shrinks at any loss or queue. A message that is sent again keeps its number. A long note goes at once, as before, and may be repaired for
400 ms; its pieces say how long it has been held, so that it never looks fresher than it is. The compiler refuses an assignment of over 1 MB, and calls
a plan unfit if it expects a frame of that size. Any message that is still too long is counted as `oversized`, and logged.

**Cost.** The protocol has changed. A message of over eight pieces takes a round trip for each window. One of fewer draws no reply unless a piece is lost.
A gateway can have about 15,000 inverters.

**Test.** `only_the_lost_pieces_of_a_long_message_are_sent_again_and_a_few_at_a_time`, `a_long_note_that_is_repaired_is_dated_from_when_it_was_made`,
`a_message_that_is_too_long_is_counted`, `a_gateway_whose_assignment_could_not_be_sent_is_refused` and `a_plan_whose_frames_could_not_be_sent_is_unfit`.
The first case passes: the 3,000 are served, and the 25,000 are refused.
