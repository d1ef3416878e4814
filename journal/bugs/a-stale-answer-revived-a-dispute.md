# A stale answer revived the dispute over a lost area

**What was seen.** With the root's area cut off, inverters of other areas failed safe at 2.02 to 2.09 s, in 2 simulated draws of 12 (`areas::whichever_area_is_cut_off_no_inverter_of_another_fails_safe`).

**The cause.** A gateway believes that a site is lost on the word of two hosts, and both had said so at 1.8 s. But its alarm had just asked every host for an answer, and an idle standby sent the last that it had.
That was 1.8 s old and still had the area, so the gateway took the area to be alive again. Two more witnesses did not come in the last 200 ms of the lease.

**The cure.** An answer that reaches more sites counts as evidence only if it is not late, or is a tick younger than the last such answer that the gateway took. A host that really hears the area has younger readings.
None of 16 draws then failed, among them those two. `only_younger_readings_of_a_site_that_two_hosts_have_given_up_dispute_that` tests the rule.
