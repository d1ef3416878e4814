# An idle request for a permit grew by a byte

**Found by** `a_keeper_that_answers_nothing_is_sent_little_and_still_hears_of_every_gateway`.

**How it showed.** A keeper that answered nothing heard of 374 gateways in five seconds, and not of all 400.

**Cause.** Each request had a list of the overrides on devices that its gateway had let go. That list is empty in nearly every request, and still took a byte.

**Fix.** The list travels inside the word that it belongs to, as a `Parting`. The test above is as strict as it was.
