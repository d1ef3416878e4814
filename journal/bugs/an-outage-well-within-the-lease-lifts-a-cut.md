# An outage well within the lease lifts a cut, if readings move

**How it showed.** The link of a bus with an `optional` 1.08 pu was down for 1.3 to 1.45 s. The others got full power in 12 outages of 12. On `a79917ef` they did in none: the reserve of `85a343a7` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. The gateway is given up at 1.25 s. A leaf ends its wait 250 ms later if the short command has changed again, as any noisy reading makes it.

**Fix.** The wait is now what is left of the second in which a correction is due (`Rhythm::longest_hold_up`). That is up to 600 ms in a flat tree, and still 250 ms in a deep one.
With that alone, 2 outages of 12 still lifted the cut, since the gateway's next try and the answer's next token could each take 180 ms. So an answer that has a gateway back waits for no token, which left 2 of 36.
And a host calls a missing gateway once out of turn, just before outputs would do without it.

**What failed.** A wait of 800 ms less four round trips of the tree. A correction in a tree of two levels then took 1.02 s, since each level holds a move for a tick.

**Test.** The story `an_outage_well_within_the_lease_lifts_a_cut`, in `testbed/checks/bugs`, and `no_value_lacks_a_gateway_whose_link_is_back_within_the_lease_though_other_readings_move` and `a_gateway_that_is_given_up_is_called_just_before_outputs_would_do_without_it`.

**Cost.** As a gateway dies, a correction that could depend on it comes up to 350 ms later in a flat tree. Each host at work sends one more call.
