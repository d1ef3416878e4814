# A dark gateway keeps a latch on a total from tripping again

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 3 min`, a feeder's total crossed its threshold twice while one gateway, whose reading still counted, was out of reach. A rule with no state cut both times. A latch on the same condition tripped only the first time, and its inverter kept 10 kW by rule.

**Cause.** A jump needs readings from after the last one, and those come only while the dark frame is set aside (`crates/edge/protocol/src/host/waiting.rs`). The commands with and without it differ, so `Whole::doubt` (`crates/edge/gateway/src/whole.rs`) leaves the state as it is. Nothing fails the outputs behind it safe.

**Fix.** A state that the rules would move, but only with a reading from before its last jump, is untended after 2 s. So what requires it fails safe. To make the jump would let one reading act twice.

**Cost.** Such an output has its fail-safe, and not its cut, until the gateway is back or is given up.

**Story.** [`a_dark_gateway_keeps_a_latch_on_a_total_from_tripping_again`](../../testbed/checks/bugs/tests/teams/a_dark_gateway_keeps_a_latch_on_a_total_from_tripping_again.py)
