# Removed equipment stayed in its gateway's file

**How it showed.** From `73a1cb61` on, `equipment_that_is_removed_while_its_gateway_is_down_gets_its_failsafe` waited in vain for a removed switch to leave `data/equipment.toml`. A story that copied a gateway's folder also met a half-written `equipment.draft`.

**Found by** the project's own tests.

**Cause.** That commit had the file note, for each device, whether it shows its timer, and never dropped a note. The switch did get its fail-safe, and was let go. The notes were also made for register maps, which have no timers, at a write to flash each.
By reading, there was a worse fault beside it: the session of a removed entry had an empty roster of its own. So an inverter whose timer always reads 0 passed for one with no lease, and would have kept its computed value.

**Fix.** A note lasts as long as its device has an entry, in the configuration or in the file. Register maps get none. Removed entries share the gateway's roster.

**Cost.** None. The file is written when an entry first answers, and at most twice more for an inverter's timer.

**Tests.** That test, which is plain again, and `a_removed_inverter_whose_timer_reads_zero_gets_its_failsafe`.
