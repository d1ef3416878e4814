# `watch` showed a fail-safe that was not in the device

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row H3 of the list of a79917ef. A gateway restarted while no keeper led. One device was rightly left at 1 kW, and another restarted
at 5. Both were shown at 3.

**Cause.** An unnumbered fail-safe is not kept in force, and its driver then no longer compared it with the device.

**Fix.** It is still compared, and an output that holds something else is *unsupported*, with that reason.

**Test.** The last line of `a_gateway_with_no_permit_lowers_a_limit_to_its_failsafe_and_raises_none`.

**Cost.** None.
