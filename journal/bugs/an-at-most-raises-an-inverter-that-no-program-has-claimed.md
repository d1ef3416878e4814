# An `--at-most` raises an inverter that no program has claimed

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An installer had limited an unclaimed SunSpec inverter to 1 kW. `override --at-most 3` on the whole grid raised it to 3 kW, unasked, and the lift to 5 kW. Release 0.6.0 left it alone.

**Cause.** Such a device's value is taken to be its rating (`where_never_set` in `crates/compile/compiler/src/unclaimed.rs`), and is written within the bounds, whatever the device holds.

**Fix.** [One rule](../unclaimed-devices.md): a device that no program has claimed is moved only by an override, and then goes back to what it had. The first write under an override may only lower the limit, and the driver says what it found. That takes the place of the rating.

**Cost.** An override waits for one read of such an inverter, or up to a second for a client that has just connected. One that cannot be read back is still taken to be at its rating.

**Test.** The story [`an_at_most_raises_an_inverter_that_no_program_has_claimed`](../../testbed/checks/bugs/tests/teams/an_at_most_raises_an_inverter_that_no_program_has_claimed.py). And `an_unclaimed_limit_is_only_lowered_and_then_gets_what_it_had_through_any_restart`.
