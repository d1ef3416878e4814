# A slice did not get through a full link for four seconds

**How it showed.** In one draw of seed 14388, a pole on a link of 256 kbit/s had the only copy of a slice. It sent that five times, and it never arrived. Promise 1 was missed by 13 ms.

**Found by** the fault search, when another fix moved its timing.

**Cause.** The slice took two datagrams. The queue was nearly full, so it took the first and dropped the second, each time. Every new copy of the first put off the receiver's ask for the second.

**Fix.** A long message that is sent again begins with its next piece. A strained node sends one copy of a small slice each half second, and not two together each second.
That brought the usual recovery in that seed 0.3 s sooner, to 3.5 s.

**Cost.** None: the bytes are the same.

**Test.** `a_message_that_is_sent_again_gets_through_a_queue_that_has_room_for_one_piece`, and `a_saved_revision_spreads_while_the_keepers_have_no_leader`.
