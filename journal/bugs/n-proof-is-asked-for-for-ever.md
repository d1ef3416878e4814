# A controller could ask for one slice for ever

**How it showed.** In a trace of a simulation, a pole asked a substation for the same slice three times a second, and was sent it each second, for as long as it ran.

**Found by** a review.

**Cause.** A controller with no slices asks a peer for its newest as proof of a revision. The peer also offered it. So the controller waited for a slice that it would never keep, and each ask drew a new offer.

**Fix.** A slice is offered only to those who are to keep it.

**Cost.** None.

**Test.** `a_slice_that_is_asked_for_as_proof_is_sent_but_not_offered`.
