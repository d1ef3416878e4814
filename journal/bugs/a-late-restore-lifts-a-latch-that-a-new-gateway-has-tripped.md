# A late restore lifts a latch that a new gateway has tripped

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A latch had tripped and been reset before the backup. Every keeper was lost, and the gateway's disk. Under a stopgap deploy the latch tripped. At the restore the running gateway took the backup's row, and the inverter went from 1 kW to 100. With its disk left to the gateway, the latch held.

**Cause.** Empty keepers use the lost log's permit numbers again, above only those that gateways show. `Custody::take_in` orders the backup's copies against the keepers' own by those numbers, and `rows_to_take` orders them against the gateway's disk in the same way. So the older row wins in both.

**Fix.** If the keepers' history began after the backup's, none of their own copies that has left its starts is replaced. One that is at its starts may be so only because
its gateway's disk was lost too, and the backup may have its trip. So the numbers still decide for those, and a row that rules have put back at its starts can get the backup's.

**Test.** The story `a_late_restore_lifts_a_latch_that_a_new_gateway_has_tripped`.

**Cost.** None.

**Open.** The story `a_late_restore_trips_a_latch_that_was_reset` shows that last case.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
