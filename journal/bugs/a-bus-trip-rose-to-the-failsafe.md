# A bus's trip rose to the fail-safe while the hosts were away

**Found by** a model that read the journal, and shown by a tester (a model) who wrote none of the code.

**How it showed.** `limit(I, 0) if inverter(I, B), trip(B, 1)` held an inverter at 0. Latch and inverter were at one gateway. Its hosts were paused for 4 s, and the inverter rose to its fail-safe of 1 kW.

**Cause.** Only a device's own rows bounded its fail-safe. The gateway had the bus's row all along.

**Fix.** The states and timers of a device's `bus` count as its own, also through views. The gateway's circuit needed no change, since it takes a row that it lacks as missing.
The reference does the same for a device that the grid puts behind another gateway than its bus, and such a rule still holds that device as a leased value.

I weighed letting any state at the same gateway count. The language knows nothing of gateways, so every view over states would have needed a test of each row in each evaluator, and to unfold those can have each inverter read every latch of its feeder.

**Cost.** A fail-safe can be tighter than it was. While a sensor is dead, such a cut is shown as `failsafe`, where it was `rule`.

**What is left.** The latch of a neighbour or of a feeder bounds nothing, even at the same gateway.

**Tests.** The story `a_bus_trip_rises_to_the_failsafe_when_its_hosts_are_away`, and `a_buses_latch_or_timer_holds_its_inverter_while_the_hosts_are_away`.
