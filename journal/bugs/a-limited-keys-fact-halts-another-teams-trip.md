# A limited key's fact halted another team's protection

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A key that was limited to `market` and its fact `offer` put an offer of 0, on which the program `protect` divided by zero. The keepers halted `protect`. On another feeder, 6 s at 1.2 pu then tripped no latch: the inverter had its fail-safe of 2 kW, and 10 kW after the next offer. Release 0.6.0 refuses the put.

**Cause,** by reading. `halt_for` (`crates/control/keeper/src/job/halting.rs`) halts any named program for any key's fact, if a second program reads it, which that key's own can. `halt` (`crates/compile/language/src/halting.rs`) turns off every `next` rule and `hold` command, also those that do not rest on the fault.

**Fix.** A halted program's states go on as ever. If the fault is behind one, that rule [overlooks the put](../overlooking-a-change.md).

**Test.** The story `a_limited_keys_fact_halts_another_teams_trip`, in `testbed/checks/bugs`.
