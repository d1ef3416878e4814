# A dead gateway delays its feeder's corrections

**How it showed.** A correction took up to 1.09 s, on a feeder whose program can do without the dead gateway's readings.

**Found by** a tester.

**Cause.** By reading: the pole gives the gateway up when its frame is 1.6 s old. The other gateways then keep the last whole answer until it is 1.95 s old, and take no new command meanwhile.

**Open.** No fix has been tried. That wait is the fix for [C14](c14-harsh-links-to-gateways.md): without it a few lost packets give a fail-safe, or a value that lacks a living gateway, which are worse than
a late one. It could be shortened where the links are known to be good.

**Test.** `known_issue_a_dead_gateway_delays_no_correction_beyond_a_second` is expected to fail.

**Cost.** None so far, since it has no fix.
