# The stop sends an inverter that refuses 0 to full power

**How it showed.** The rules held a model 123 inverter at 2 kW. It refused limits under 5%, and had all its 5 kW for as long as the stop was in force.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The stop bounds the fail-safe too, so the driver has no value that the device takes. The timer is then neither renewed nor stopped.

**Not fixed.** The story `stop_sends_an_inverter_that_refuses_zero_to_full_power` shows it.
