# A meter that moves to a restarted gateway lifts its cut

Found by a tester (a model) who wrote none of the code.

**How it showed.** An `optional` slow meter showed an over-voltage. It was moved to a gateway that had restarted since, and that had been given the report. The feeder went from 0 to full power by rule. Release 0.6.0 keeps the cut.

**Cause.** Since 8f95e00c, `Wiring::follow` (`crates/edge/gateway/src/wiring.rs`) takes every newcomer to have left just before the start, and its report is discarded. docs/time.md says so. But the meter then counts as absent, and not as unknown, so the doubt loosens a limit.

**Fix.** A report that is discarded, and would still count, shows that its meter is alive. The reading is then unknown, as is that of a living gateway which is out of reach: an output may stay or tighten, and otherwise fails safe.

**Cost.** A cut that rested on that report rises to the fail-safe until the meter next reports.

**Story.** [`a_meter_that_moves_to_a_restarted_gateway_lifts_its_cut`](../../testbed/checks/bugs/tests/teams/a_meter_that_moves_to_a_restarted_gateway_lifts_its_cut.py)
