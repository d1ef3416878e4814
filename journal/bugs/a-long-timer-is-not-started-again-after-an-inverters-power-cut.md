# A long reversion timer is not started again after an inverter's power cut

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** Under `lease 20 s`, a model 704 inverter was off for 3 s, and kept its settings but not its countdown. The gateway reached it again and wrote nothing. It was then killed, and the inverter kept 4 kW with no timer.

**Cause.** SunSpec's `Inverter` (`crates/edge/drivers/src/sunspec/mod.rs`) has no `note_lost_contact`, so `timer_started` outlasts the silence, and `long_timer_serves` (`sunspec/control/long_timer.rs`) is content until the next renewal.

**Fix.** A long timer is no longer believed to be running after any lost contact, or when measurements return after a poll that was refused or blank, as from behind a logger. So it is written again at once.

**Cost.** One more write after each such break.

**Test.** The story `a_long_timer_is_not_started_again_after_an_inverters_power_cut`, in `testbed/checks/bugs/tests/equipment`.
