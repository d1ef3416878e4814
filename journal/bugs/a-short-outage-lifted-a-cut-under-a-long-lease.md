# A short outage lifted a cut under a long lease

**Found by** a tester (a model) who wrote none of the code. It is row G1 of the list of `d9c0dde5`.

**How it showed.** Under `lease 60 s`, a gateway with an over-voltage was away for 9 s. A fact, a pole's restart or a neighbour's switching meanwhile gave its feeder full power.

**Cause.** Three ways led to one mistake, that a gateway was called dead while its last frame still counted. A new plan asks for younger readings, and a child that withheld those for 1.1 s was given up.
A pole that had restarted had no frame, and its twins passed on only those that they had heard directly. A new tree had none either.

**Fix.** [Such a child counts as alive](../one-budget-of-time.md) until its frame would have been given up, whichever host or tree has that. Each output also remembers its fullest answer, for when no host does.
An output that the rules would only loosen stays on its lease meanwhile, and does not fail safe after 2 s.

**Cost.** A change that loosens can wait, or fail safe, for up to two thirds of the lease while a gateway is dark.

**Tests.** Those of `testbed/sim/tests/sim/giving_up.rs`, `a_host_that_has_restarted_learns_from_its_twin_how_long_a_dark_gateways_frame_counts`, and the stories
`a_fact_during_a_short_outage_lifts_a_cut_under_a_long_lease` and `a_poles_restart_during_a_short_outage_lifts_a_cut_under_a_long_lease`.
