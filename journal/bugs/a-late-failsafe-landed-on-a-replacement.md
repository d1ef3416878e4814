# A removed inverter's late fail-safe landed on its replacement

**How it showed.** A dead inverter left the grid model, so its gateway [waited for it](a-silent-device-that-left-the-grid-kept-its-setpoint.md). Its replacement had the same address, another gateway, and a crew's override of 0. When that was switched on, it had the old fail-safe of 5 kW for 0.9 s.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The gateway took whatever answered at the address, up to a day later, for its own device.

**Fix.** A fail-safe is *late* once its equipment has left the gateway and has been silent for the 5 s of its farewell. The output is then read first, and written only if it shows what the gateway left there, or has shown no setpoint for a second.
What was left is the last value that was read, and those that were sent after it. It is saved in `data/equipment.toml` once, as the fail-safe becomes late, so a restart does not lose it. The same holds for an entry that is taken out of `gateway.toml`.
Where the output cannot be read, or the gateway crashed before it could say what it had left, a late fail-safe raises no `limit`.

Its test showed another fault. A silent device whose entry and row were removed within 5 s of each other was let go at once, while its entry was still making its last attempts, and so got no fail-safe. Letting go now waits for those.

| also weighed | why not |
| --- | --- |
| The keepers end the wait when the table gains a row | On a real grid that is every day, so no fail-safe would be waited for. |
| Always write a fail-safe that lowers a limit | A replacement that is running would have two writers. |
| Compare serial numbers | A register map has none. |

**A regression.** At first a limit that had risen was left alone too. A second tester (a model) showed that a removed inverter which has lost its power, and comes back at its default, then ran at full power for good. That is far likelier than a replacement, so such a limit is now lowered.

**Cost.** A late fail-safe waits for a poll, which is up to 2 s. An output other than a `limit` that has reset itself gets none. Nor does a `limit` whose fail-safe is higher, in the two cases above.

**What cannot be cured.** Modbus does not say who answers. A replacement that cannot be read, or that holds the very value which was left, can still be written one fail-safe. One with a higher limit can be lowered once.

**Tests.** `a_late_failsafe_replaces_only_what_its_gateway_left_or_a_limit_that_has_been_reset`, and the story `a_removed_inverters_failsafe_lands_on_its_replacement`.
