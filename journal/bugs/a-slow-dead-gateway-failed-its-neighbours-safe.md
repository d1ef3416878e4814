# A dead gateway failed its neighbours safe, if its meter or their links were slow

**Found by** a tester (a model) who wrote none of the code. It is row G5 of the list of `d9c0dde5`.

**How it showed.** With meters that measure once a second, each gateway that went dark ended its neighbours' leases. Under `lease 10 s`, on links of 0.65 s each way, one death kept the others in fail-safe for 9 s.

**Cause.** Such a gateway is due only at its next measurement, and silent half a second later, which was past the reserve. And a host took round trips of over a second for an overload, in which it calls no gateway, so none could be shown silent.

**Fix.** [The frame goes at its last age,](../one-budget-of-time.md) whether or not its gateway has been shown silent. An overloaded host calls a gateway that is 2 s overdue, which only a long lease lets it be. The slowest note that counts grows with the lease.

To call each slow meter's gateway before it is due would have doubled its packets, and was not built.

**Cost.** None was measured.

**Tests.** The stories `a_dead_neighbour_with_a_slow_meter_ends_the_others_leases` and `slow_links_keep_a_dead_gateway_from_being_given_up`, and `a_child_that_is_heard_is_never_dead_and_its_old_readings_never_cost_the_others_their_leases`.
