# A silent device that left the grid model kept its setpoint

**How it showed.** Row K84, the rest of [W19](w19-removed-while-its-gateway-was-down.md). An inverter with no timer was out of reach for 12 s, and was deleted meanwhile. It kept its computed 5 kW for good.

**Found by** a tester (a model) who wrote none of the code, in the project's own documents.

**Cause.** A holder tried for 5 s, so as not to keep the next gateway waiting. It could not know that there was none.

**Fix.** A permit says whether any of the held devices is in the grid model. While none is, the driver waits up to a day for equipment that has ever answered, and the gateway goes on asking for permits.
One that wants a device, or no longer holds it, ends the wait, and is taken only once the driver has let go. So the device still never has two writers. The disk lists the debt, so a restart does not lose it.

Letting go of devices one by one was weighed. A holder's word is stored in the keepers' log, so that needs a new format. A move from the same gateway therefore ended the wait, [until that was built](any-move-gave-up-a-removed-inverters-failsafe.md).

**Cost.** A device that is dead when it is deleted is listed as held for a day, or until it is released, and its gateway is summoned meanwhile. No permit is longer. If the same equipment is given another id at another gateway while
the first cannot reach it, it can be written one late fail-safe, which the new gateway then replaces. That has [since been narrowed](a-late-failsafe-landed-on-a-replacement.md).

**Tests.** The story `silent_inverter_that_leaves_the_grid_keeps_its_setpoint`, which failed before. Also `the_driver_may_wait_for_a_removed_device_until_it_is_wanted_or_released` and the test after it,
`the_holder_of_a_removed_device_is_told_when_a_gateway_wants_it_again`, and `a_silent_device_that_nobody_wants_is_waited_for_until_it_has_its_failsafe_or_is_wanted`.
