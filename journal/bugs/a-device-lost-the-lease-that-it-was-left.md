# A device that restarted with its gateway was left at full power

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 10 min`, an inverter that had been cut lost power with its gateway. Both were back before the link was. The inverter came up with no limit, the gateway read that, and wrote nothing for ten minutes.
A client of the socket with `own_timer` fared the same.

**Cause.** A start left a long lease to any device that *could* end it. Nothing checked that the device still had it.

**Fix.** The drivers' file has about the value that each long lease was left with. A device that shows another counts as having no timer until it is written, so it gets its fail-safe as under a short lease.
The value is all that matters, since the gateway ends the lease itself in time. A client cannot say whether it has a lease, and a new field for that would have sent every existing client its fail-safe at each restart.

**Cost.** That file is written when a value has moved by a twentieth, and at most every 2 s. A crash within those 2 s costs the device its lease. A device that is not read back is trusted as before.

**Tests.** The stories `an_inverter_that_restarts_with_its_gateway_is_left_at_full_power` and `a_rebooted_client_with_its_own_timer_gets_no_failsafe`.
