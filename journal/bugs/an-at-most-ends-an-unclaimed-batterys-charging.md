# An --at-most ends an unclaimed battery's charging

Found by a tester (a model) who wrote none of the code.

**How it showed.** A battery that no program claims charged at 4 kW, and was read back. `--at-most 3` on `discharge` wrote it 0, which it kept after the lift. Release 0.6.0 leaves it alone.

**Cause.** `note_an_override` (`crates/edge/gateway/src/outputs/unclaimed.rs`) asks what the device had only for `limit`. Any other output gets its `stop` value under any override (`crates/compile/compiler/src/unclaimed.rs`).

**Fix.** Every unclaimed output is asked what it had, and goes back to that. Until the driver has said, a value that it reads is spared by all but a stop.

**Cost.** A lift restarts an unclaimed battery that was read to be running before the stop.

**Story.** [`an_at_most_ends_an_unclaimed_batterys_charging`](../../testbed/checks/bugs/tests/teams/an_at_most_ends_an_unclaimed_batterys_charging.py)
