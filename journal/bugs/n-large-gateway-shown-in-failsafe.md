# A large gateway on a slow link was shown as silent

**How it showed.** With 400 inverters on a link of 200 ms each way, `why` presumed a fail-safe while every inverter held the rule's value.

**Found by** a tester.

**Cause.** The fix for C4 had long messages fetched a few pieces at a round trip. A report then took longer than its host waits.

**Fix.** A report goes all at once, as it did before, and lost pieces are asked for as a note's are. The rests between reports (B12) still
leave room for leases.

**Cost.** None.

**Test.** `a_long_report_takes_no_more_round_trips_than_a_short_one`. The first case, on real processes, passes.
