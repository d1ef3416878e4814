# A gateway that was down during a deploy never wrote the fail-safe to what that took from it

**How it showed.** A gateway crashed with 4 kW in force, and a deploy then moved, removed or dropped the output. After its restart the inverter kept 4
kW, or went to full power.

**Found by** a tester.

**Cause.** The new assignment came within the silence, and letting go ended only leases of this start.

**Fix.** A start notes the fail-safes of its disk's assignment. When the silence ends it writes each, with no version, if the output has been dropped
and the device is still its own, or if it is that device's holder.

**Cost.** A permit lists the devices that its gateway holds.

**Test.** `an_output_that_was_dropped_while_the_gateway_was_down…` and `a_holder_that_has_just_started…` in the gateway. The first case now passes.
