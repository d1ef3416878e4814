# E16: equipment that was taken out of the file kept its setpoint

**How it showed.** An inverter with no timer was removed from a running gateway's file, and stayed at 4 kW.

**Found by** a review.

**Cause.** Its driver was ended at once, before its lease.

**Fix.** A unit that is removed, or given another address or other outputs, first writes its fail-safes. Its successor waits for
that.

**Cost.** A change of address waits for up to three timeouts at the old one.

**Test.** `equipment_that_is_removed_or_given_another_address_is_left_at_its_failsafe`. The first case now passes.

**Since.** A tester found that the connection stayed open until the next write, which shut another gateway out. It now closes with
the last unit's task, and the same test asks for that.

**Open.** A tester pointed out, and real processes showed, that a device which is taken out of the file while its crashed gateway is down keeps its computed setpoint, unless it has a timer. With its entry left in, it got its fail-safe.
Only the file says where a device is and how it is written, so the next start cannot reach it. `known_issue_e16_equipment_that_is_removed_while_its_gateway_is_down_gets_its_failsafe` is expected to fail. It drives only the drivers, so a fix must give it a disk.
No fix was tried. What is left to try is to keep each entry and its map on the gateway's disk until its fail-safes are written. The risk is a write to other equipment that has since been given that address.

**Later.** [W19](w19-removed-while-its-gateway-was-down.md) has since fixed what is called open here.
