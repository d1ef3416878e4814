# The stop waited behind overrides that were sealed afresh

**How it showed.** With 500 overrides of 150 inverters each, a stop that was given a second after a revocation took up to 35 s to reach the inverters.
This is row O7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A revocation has every piece sealed again. The keeper put the stop first, but each link then gave and offered directives in the order of
their ids, which are hashes, at 320 a second.

**Fix.** A node knows which of its directives are stops. Each turn gives those first, and offers any that are still owed even while it is giving
others. At the keeper, lifts and overrides on every device no longer go ahead of a stop that waits to be sealed.

**Weighed and left.** The stop's lift does not go first. It could then overtake an override that was given to take the stop's place.

**Cost.** One small offer in each turn of a backlog, until the peer has the stop.

**Test.** `a_stop_is_offered_and_given_before_thousands_that_were_owed_first`.
