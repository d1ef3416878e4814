# A timed override that a later leader finds never ends

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 1.

**How it showed.** After a restore and a change of leader, an `--at-least` of 20 s was found in the field. It still raised its inverter 15 s after its end, and `overrides` showed no end. Every calendar was right. The build before lifted it.

**Cause,** by reading. `time_the_adopted` (`crates/control/keeper/src/overrides/adopting.rs`) waits for `operators_time`, which only the keeper that was sent a change has, and only in memory. [The design](../two-calendars.md) names this cost, but no tool shows it.

**Fix.** A leader waits for an operator's calendar only while a loss stands. Otherwise it goes by its own.

**Test.** The story `a_timed_override_that_a_later_leader_finds_never_ends`, in `testbed/checks/bugs`.
