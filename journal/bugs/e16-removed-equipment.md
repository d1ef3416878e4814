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
