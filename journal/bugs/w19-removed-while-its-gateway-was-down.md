# W19: equipment that was removed while its gateway was down kept its setpoint

**How it showed.** See [E16](e16-removed-equipment.md). Only `gateway.toml` said where a device was. A sibling needed no crash: a device that was out of reach when it was removed was given up after 8 s.

**Fix.** The drivers keep each entry that has answered, with the text of its register map, in `data/equipment.toml`. An entry there that the configuration lacks gets an ordinary session with a ledger of its own,
which holds only the fail-safes of what the gateway writes to that device. It ends when those have arrived and the gateway has written all that its last start may have left.

| option | verdict |
| --- | --- |
| Keep the fail-safe with the entry, and write it at the start | The device may have been released to another gateway, which would then have two writers. Only the gateway's permit can tell. |
| Put the entries in `data/state` | The gateway's state machine knows no addresses, and an operator could not take an entry out. |
| Keep the leaving session going | It counts as urgent on its line, so one dead device would hurry its neighbours for ever. |
| List an entry only while it has a computed value | A write to flash at each lapse, and a race with each first setpoint. |

**The risk** is a write to other equipment that has since been given the address. So an entry is kept only if it has answered, a clean stop drops those that have their fail-safes, a register that a present entry
writes is left to that, and a silent device is given up after a day.

**Measured,** on real processes: twelve cases, with the map deleted, the device away, a second crash, a new address, a new register, a serial line, no keeper, and the device gone from the grid. Each got its fail-safe once, and the one that was released got none.

**What is left.** An empty disk has no entries.

**Tests.** `known_issue_e16_...` is now plain. It drove only the drivers, so it has been given a disk. The four after it are new, as is one of the same name on real processes.

## What is left, row K84

An empty disk, with the entry gone from `gateway.toml` too, leaves the address nowhere, so nothing can cure that. Nor can a moved device be waited for: its old gateway may never reach it again, and its new one must not write until the old has stopped trying.

A device that leaves the grid model altogether could be waited for. The second of these [has since been built](a-silent-device-that-left-the-grid-kept-its-setpoint.md):

| option | on paper |
| --- | --- |
| After letting go, write the fail-safe if the device still shows the last value | A later gateway may have written that same value, such as full power. The device would then have two writers. |
| Hold the device until it has its fail-safe, or another gateway is given it | It is right. But a permit must then say which held devices are wanted, and a gateway must let go of them one by one. A gateway that is retired meanwhile would hold the device until it is released. |
