# An outage well within the lease lifts a cut, if readings move

**How it showed.** The link of a bus with an `optional` 1.08 pu was down for 1.3 to 1.45 s. The others got full power in 12 outages of 12. On `a79917ef` they did in none: the reserve of `85a343a7` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. The gateway is given up at 1.25 s. A leaf ends its wait 250 ms later if the short command has changed again, as any noisy reading makes it.

**Fix.** Not yet fixed.

**Test.** The story `an_outage_well_within_the_lease_lifts_a_cut`, in `testbed/checks/bugs`.
