# An `--at-most` raises an inverter that no program has claimed

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An installer had limited an unclaimed SunSpec inverter to 1 kW. `override --at-most 3` on the whole grid raised it to 3 kW, unasked, and the lift to 5 kW. Release 0.6.0 left it alone.

**Cause.** Such a device's value is taken to be its rating (`where_never_set` in `crates/compile/compiler/src/unclaimed.rs`), and is written within the bounds, whatever the device holds.

**Fix.** Open.

**Test.** The story [`an_at_most_raises_an_inverter_that_no_program_has_claimed`](../../testbed/checks/bugs/tests/teams/an_at_most_raises_an_inverter_that_no_program_has_claimed.py).
