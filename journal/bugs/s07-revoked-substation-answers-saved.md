# S7: a revoked substation answered "saved"

**How it showed.** A stolen and revoked substation controller said that it led, and answered "saved" to changes that no
keeper saw.

**Found by** a review.

**Cause.** The client believed the first node of its profile that claimed to lead.

**Fix.** A leader needs another keeper to vouch for it, and "saved" needs a second keeper to show the record (`GET
/v1/changes/ID`). One node can no longer end a search by calling the operator revoked. A client looks for the leader afresh
every 10 s. A leader with no program, as of [a second cluster](s01-retired-keepers-found-a-second-cluster.md), is believed
only when all have been asked.

**Cost.** Each save costs the client one more HTTPS call, about three round trips. An operator who can reach only the leader
can change nothing. The very first deploy waits up to 3 s for controllers that do not answer. Two stolen boards together can
still deceive a client.

**Test.** `no_change_is_called_saved_on_the_word_of_a_stolen_board`, and the unit test of `search.rs`. The first case now
passes.
