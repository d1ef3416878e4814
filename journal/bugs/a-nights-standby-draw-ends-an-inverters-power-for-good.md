# A night's standby draw ends an inverter's power for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** A solar inverter of 100 kW, with no `forward`, once posted that it drew 250 W. Its later posts of 40 and 80 kW gave no `power`. Release 0.6.0 read them. The manual asks for `forward` only of a battery.

**Cause.** `can_take_power_in` (`crates/control/utility/src/telemetry.rs`) goes by the extremes of all time, which the disk keeps, and by 0.2 kW whatever the device's size.

**Fix.** A flow shows a direction only if it is also 1% of the device's size, which is its rating or the most that has flowed. So a verdict from the night ends as the day's power rises.

**Cost.** A battery that never takes in 1% of that size, and reports no charge, is taken for a generator.

**Test.** `a_large_inverters_standby_draw_shows_no_battery`, and the story.

**Story.** [`a_nights_standby_draw_ends_an_inverters_power_for_good`](../../testbed/checks/bugs/tests/readings/a_nights_standby_draw_ends_an_inverters_power_for_good.py)
