# The stop waited behind overrides that were sealed afresh

**How it showed.** With 500 overrides of 150 inverters each, a stop that was given a second after a revocation took up to 35 s to reach the inverters.
This is row O7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A revocation has every piece sealed again. The keeper put the stop first, but each link then gave and offered directives in the order of
their ids, which are hashes, at 320 a second.

**Fix.** A node notes its latest stops, and after them its latest other news: lifts, and the first piece of each override. Each turn gives those
first, and offers any that are still owed even while it is giving others. At the keeper, lifts and overrides on every device no longer go ahead of a
stop that waits to be sealed.

**Weighed and left.** At first only stops went ahead. The stop then came at once, but its lift had not come after 40 s. The next try
did not offer a stop that was about to be given, and it is the offer that calls a peer with no session. A simulated lone keeper then took 6 s.

**Cost.** One small offer in each turn of a backlog, until the peer has the news. The other pieces of a large new override still wait among the rest.

**Test.** `a_stop_is_offered_and_given_before_thousands_that_were_owed_first` and
`stops_and_then_other_news_are_urgent_and_pieces_that_are_sealed_afresh_are_not`.
