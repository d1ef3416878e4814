# A night's standby draw ends an inverter's power for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** A solar inverter of 100 kW, with no `forward`, once posted that it drew 250 W. Its later posts of 40 and 80 kW gave no `power`. Release 0.6.0 read them. The manual asks for `forward` only of a battery.

**Cause.** `can_take_power_in` (`crates/control/utility/src/telemetry.rs`) goes by the extremes of all time, which the disk keeps, and by 0.2 kW whatever the device's size.

**Fix.** Open.

**Story.** [`a_nights_standby_draw_ends_an_inverters_power_for_good`](../../testbed/checks/bugs/tests/readings/a_nights_standby_draw_ends_an_inverters_power_for_good.py)
