# Two DNP3 masters take each other's events

**How it showed.** With one IP address and one DNP3 address, the first got three events and the second none, with no flag of overflow. The fix in `39b30e43` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. Live sessions share one queue, and either's confirmation empties it.

**Fix.** Each connection confirms events for itself, and a new one is owed all that any with its addresses is. A connection that ends, having said nothing since
another began, was a broken link and is forgotten. Any other is a master that is away, and its events are kept for an hour. After that it is told of a restart.

**Cost.** While one of a pair is away, the other gets that one's events again if it reconnects, since nothing says which it is.

**Test.** `two_masters_with_the_same_addresses_each_get_every_event`, `a_broken_connection_that_has_been_replaced_is_owed_nothing`, and the story `two_dnp3_masters_take_each_others_events`, in `testbed/checks/bugs`.
