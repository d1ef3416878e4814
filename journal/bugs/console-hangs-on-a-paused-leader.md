# The console showed a stop 26 s late while the leader was paused

**How it showed.** The leader was paused, and a stop was given. A new leader saved it within seconds, but the page's banner came after 26 s. This is
row O7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The console keeps its connections open. A paused keeper accepts a call on one, and each such call waited out the client's whole patience.

**Fix.** A status comes at once if it comes at all, so it has 4 s. When one fails, every other read that is waiting is given up too, and all are made
again to the keeper that a new search finds.

**Cost.** On a link that takes over 4 s for a status, the console says that nothing is up to date.

**Test.** `calls_that_hang_on_kept_connections_are_made_again_once_a_status_has_failed_to_come`, with a keeper that falls silent on each connection.
