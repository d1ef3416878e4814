# A dead gateway delays its feeder's corrections

**How it showed.** A correction took up to 1.09 s, on a feeder whose program can do without the dead gateway's readings.

**Found by** a tester.

**Cause.** By reading: the pole gives the gateway up when its frame is 1.6 s old. The other gateways then keep the last whole answer until it is 1.95 s old, and take no new command meanwhile.

**Open.** That wait is the fix for [C14](c14-harsh-links-to-gateways.md): without it a few lost packets give a fail-safe, or a value that lacks a living gateway, which are worse than
a late one. It was tried 120 ms shorter where links are not frail. That took the late draws from 14 in 40 to one, and so was no cure. It was not kept, since the same wait lets a slow failover, or a gateway
that stalls for half a second, finish before a total that lacks living gateways is taken.

A gateway was also tried that does not wait at all where the scope is not frail and its site had been hearing the dead gateway. A correction still took 1.02 s, so the wait is not the only cause. By reading, the dead gateway's frame keeps each answer
looking old until it is given up, and moves are passed on only [once a tick](t07-perfect-links-to-devices.md). That was not kept either.

**Test.** `known_issue_a_dead_gateway_delays_no_correction_beyond_a_second` is expected to fail.

**Cost.** None so far, since it has no fix.
