# W6: a write-only limit was not sent again after its device rebooted

**How it showed.** A pump whose limit has `read_back = false` lost power for 5 s and came back with its own default. The log said "lost", then
"reached" and "written", and nothing was sent for as long as the value stood still.

**Cause.** The register map remembered what a device had acknowledged, so that a lost link could not repeat a command. That is right for `hold`, and
was applied to leased values too. Writing a setpoint again is no second actuation.

**Options.**

| option | verdict |
| --- | --- |
| Write at every poll | Five writes a second wear out flash, and use up a device that takes few. |
| Write again only after lost contact | It misses a reboot between two polls, a map with nothing to read, and a device that loads its settings after its port is up. |
| Write again only now and then | A device would be at its default for the whole period after every outage, though the outage was seen. |
| Both | Chosen. Contact is lost by any unanswered request, and by a spell of refused reads, which is how many devices start. |

The period is 10 s, or the point's `refresh_s`. It also covers a register that should be read back, and whose reads get no answer.
Until the new write is acknowledged the status is not *written*.

**Measured,** on real processes, from the device's return to its limit: 0.9 to 1.3 s over TCP when the outage was seen, and 7 to 9 s when it was not.
On a serial line it was 3.1 s, which is the wait for the next probe (W20).

**Cost.** 8,640 writes a day to such a register, against one. A register in flash needs a longer `refresh_s`.

**Tests.** The first three of `hidden.rs`, in the drivers.
