# What poletop promises

Taken from the brief and the documents of commit 88f3375, by someone who has not read the code. Where a document promises less than
the brief, the brief stands: see the [last section](#where-the-documents-promise-less-than-the-brief). [The outside check](outside-check.md) judges many of these,
by these numbers. A *probe* is a program whose setpoints spell out the readings, the program and the facts that they came from.

## The brief, in its own words

| | promise | how an outsider checks it |
| --- | --- | --- |
| P1 | "Once inputs stop changing for 2 s with all controllers reachable, every issued setpoint equals a central reference run of the program on those inputs, within 3 s." | Heal everything and hold readings still. From 5 s on, compare what each device holds with a reference of your own. |
| P2 | "No setpoint is ever computed from inputs older than 2 s or from a mix of program versions; a controller missing fresh inputs applies the program's declared fail-safe value instead." | A probe gives the time of its oldest reading, and the edition at each stage. Silence a sensor, and look for the fail-safe. |
| P3 | "A program version or operator fact counts as saved only when acknowledged, meaning it is on disk at two controllers; it then survives any single crash." | Save while keepers are killed, and one loses its disk. Every acknowledged change must be in `history` and `facts` afterwards. |
| P4 | "Each inverter receives setpoints in increasing version order and never a duplicate actuation after failover." | Keep every write that each device gets, through every restart, lost disk and change of grid. |
| P5 | "Measurements arrive every 200 ms per device and corrective setpoints must land within one second." | Step one bus over 1.05. Time the cut at the feeder's last inverter. |
| P6 | "after a storm, 3% of controllers restart at once and their facts and rules must be rehomed without double actuation." | Kill 3%. While they are down their devices must get computed setpoints, with the right facts, within P5 and P4. |

## Setpoints

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P7 | Even while readings move, each setpoint is the reference's on one cut of real readings. No reading counts twice, and there are no phantoms. | README, promises.md; the brief's "churn storms" | A probe compares a reading on the way up with itself on the way down, and counts readings. Oscillate a voltage. |
| P8 | A setpoint is computed under one revision: the program, grid and facts of the revision that it names, which was saved. | promises.md, glossary.md | A probe gives its edition, facts and members. Compare with `history`. |
| P9 | A lease ends at most 2 s after its oldest reading. No `rule` value is sent after its lease. | ARCHITECTURE, driver-socket.md | Compare `expires` of each write and renewal with the probe's time. |
| P10 | When a lease ends, a running gateway writes the declared fail-safe, with no controller alive. | gateway.md, promises.md | Cut gateways off. Time the `lapse`, and check its value. |
| P11 | A missing required reading, or one out of range, sends what could depend on it to fail-safe within 2 s. | language.md | Silence or break one voltage sensor. |
| P12 | A failure or a silent sensor reaches only the setpoints that could depend on it. | promises.md, language.md | Fail one feeder. Watch the others. |
| P13 | At each device and output the revision never goes down. | promises.md, failover.md | As P4. |
| P14 | A value in force is renewed, not written again. | failover.md | Look for two equal writes in a row. |
| P15 | Equipment has one writer, its gateway. | ARCHITECTURE, promises.md | Move a device that two gateways can reach. The old one must not write after the new one. |
| P16 | After any start a gateway writes nothing for 2 s. | gateway.md | Time the first write. |
| P17 | A gateway that is stopped by SIGTERM writes the fail-safe at once, and leaves a `hold` output alone. | gateway.md | Send it. |
| P18 | Failover needs no keeper. With every keeper down control goes on, and a controller can reboot. | promises.md, keepers.md | Kill all keepers, and restart a pole. |
| P19 | Any one living host of a site serves it. A controller's restart, or its replacement with an empty disk, costs no setpoint. | failover.md, operations.md | Restart controllers one at a time. |
| P20 | Oscillating inputs cannot multiply traffic. Fan-in is spread over a tree. | ARCHITECTURE; the brief's "what breaks" | Count packets with and without oscillation. |
| P21 | No promise depends on wall clocks. | promises.md | Step the calendars of nodes. |
| P22 | The traffic of an overload or of slow links dies away within a second or two of healing. | failover.md | Starve the nodes of CPU, relieve them, and judge P1. |
| P23 | Arithmetic is exact to six places. Controllers agree with `poletop eval` to the last digit, for every valid program. | language.md, promises.md | Compare with an interpreter of your own, on many programs. |

## Saving

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P24 | Refused (exit 1) means that it will never take effect. | keepers.md | No refused id is ever in `history`. |
| P25 | One request id is applied once, however often it is repeated. | keepers.md | Repeat ids after unknown outcomes, and after saved ones. |
| P26 | `facts` and `history` show every change saved before they were asked, and nothing else. | keepers.md | Read while saving and failing keepers. Compare each answer with the final history. |
| P27 | Changes are judged in turn: one saved before another was sent has the lower revision. | keepers.md | Compare revisions with the operators' clocks. |
| P28 | With five keepers, saves go on with two down. After a power cut to all, four are enough. | keepers.md | Kill them, and save. |
| P29 | A keeper with an old, empty, corrupt or full disk rejoins by itself, and nothing saved is lost. | keepers.md, operations.md | Damage one at a time. Wait for `following`. |
| P30 | With too few keepers, nothing is called saved. | keepers.md | Kill three of five, and save. |
| P31 | `put --from` saves every row as one revision, or none. | keepers.md | Send files with a bad row. Watch a probe for half a file. |
| P32 | Facts outlast deploys and rollbacks. | keepers.md | Compare `facts` and probes across them. |
| P33 | A fact put `--for` a time lasts that long, then ends by itself, and the lasting row is back. | keepers.md | Read `facts` before and after, through changes of leader. |
| P34 | `history` shows every change ever saved, with who made it, even from the archive. | keepers.md | Save over 1,000 changes, and replace disks in turn. |
| P35 | If more than one disk was lost and a controller can show it, the keepers say so and publish nothing. | keepers.md | Empty three disks. |
| P36 | `keeper replace` moves a seat and loses nothing. | keepers.md | Do it while saving. |

## Deploys

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P37 | A deploy or a fact causes no fail-safe and needs no restart, if nothing fails meanwhile. | promises.md, README | Count fail-safes around each. |
| P38 | `rollback` brings back the earlier program and grid, as a new revision. | keepers.md | A probe's edition and members. |
| P39 | A grid deploy adds, moves and removes devices and controllers, with no restart. | gateway.md, operations.md | Do so, and judge P1 and P4. |
| P40 | A shadow reaches no controller. `promote` deploys only the shadow that was named. | keepers.md | Look for the shadow's edition in setpoints. |
| P41 | A change that drops an output, has a large effect, or that the boards cannot run, is stopped until its own flag is given. | keepers.md, costs.md | Try each without its flag. |
| P42 | A site that lacks a revision after ten seconds is `OVERDUE` in `status`. | keepers.md | Cut one off from the keepers, and save. |

## States and timers

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P43 | One reading causes at most one jump of a state, however many hosts run. | language.md | Count pulses in a state, and show the count in an output. |
| P44 | A `kept` state is saved before a jump is reported, and outlasts a restart and a deploy. | language.md | The count never falls while its disk is sound. |
| P45 | `for N s` is true only once its atom has held that long, and then is. | language.md | Give short and long spells, and time the output. |
| P46 | A `hold` output has no lease and no fail-safe: it stays as last set. | language.md, promises.md | It gets only `rule` writes, with no `expires`. |
| P47 | A rate ends when its oldest reading is 2 s old. A state stays within its range. | language.md | Cut off a gateway with a ramp. |
| P48 | The calendar is missing while the gateway distrusts its time. | language.md, gateway.md | `trust_clock = false`. |

## Revocation and roles

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P49 | `view` can change nothing. `operate` cannot deploy, roll back or revoke. Nobody acts under another's name. | keepers.md, threat-model.md | Try. Check the names in `history`. |
| P50 | A revoked operator's later changes are refused, and so are their reads. | threat-model.md | Keep using the profile. |
| P51 | A revoked controller is shut out for good, and its standbys host its site. | threat-model.md | Leave it running. No later write names it as `host`. |
| P52 | A revoked gateway is shut out for good: its readings count as missing. | threat-model.md, gateway.md | Leave it running. Its feeder must fail safe. |
| P53 | Every link is authenticated and encrypted. A stranger can only drop, delay and repeat. | threat-model.md | Replay and alter packets. Call with no certificate, or another authority's. |
| P54 | A stolen pole sways only the sites that it may host. Nothing that a thief sealed outlives its revocation. | threat-model.md | Needs a hostile peer. |

## Inspecting, history and alarms

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P55 | `watch OUTPUT` shows what is in force at each device, and `why` the readings behind it. | inspecting.md | Compare with the equipment in a lull. |
| P56 | No measurement is lost if the historian, keepers, controllers or links fail for up to an hour. Gaps are left out, not guessed. | history.md | Meter energy yourself, and compare `report`. |
| P57 | A history file appears whole or not at all. | history.md | Kill the historian, and read every file. |
| P58 | Each listed trouble that lasts raises an alarm, which stays until cleared and acknowledged, and is not cleared while its readings are missing. | history.md | Cause each. |
| P59 | An acknowledgement is on disk before it is confirmed, and needs `operate`. | history.md | Acknowledge, and kill the historian. |

## SCADA

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P60 | A command is confirmed only when saved. A negative answer means that nothing changed. Ranges, `select` and `masters` are enforced. | scada.md | Compare a master's answers with `history`. |
| P61 | A value is invalid if absent, stale, or dependent on what is not heard. Otherwise it is right. | scada.md | Silence a sensor, and poll. |
| P62 | A malformed frame closes its own connection and no other. | scada.md | Send some. |

## Drivers and bad input

| | promise | where | how an outsider checks it |
| --- | --- | --- | --- |
| P63 | A SunSpec setpoint goes with a reversion timer. Frozen registers are no new reading. A slow device never goes back. | drivers.md | Watch a simulated inverter's registers. |
| P64 | A wrong line on a gateway's socket gets an `error`, has no effect, and leaves the connection open. A time in the future is wrong. | driver-socket.md | Send some. |
| P65 | A slow client of the socket holds up nobody. | driver-socket.md | Stop reading on one connection. |
| P66 | A fact out of range, or naming an unknown id, and a bad program or grid, are refused. | language.md, formats.md | Send some. |
| P67 | A damaged slice, state or store counts as absent. No disk, packet or input makes a node crash or hang. | operations.md, gateway.md, keepers.md, threat-model.md | No process ends unasked. |
| P68 | The console listens only on loopback, and a login link works once. | console.md | Use it twice. |

## Where the documents promise less than the brief

In each of these **the brief stands**.

| brief | the documents say | where |
| --- | --- | --- |
| P1 | It assumes that "the links and boards suit the plan". It "can be missed": on harsh links, after bursts of deploys or restarts, "rarely, even on standard links", in deep scopes, and under overload. On mesh radio it is not promised. | promises.md, Limits |
| P1 | On harsh links a device need only be right "at some moment in the second before the deadline". | promises.md |
| P1, P2 | Leases elsewhere can lapse when an area is cut off from a grid-wide scope. | failover.md, costs.md |
| P2 | Only while the gateway runs and reaches the device, or the equipment has a timer. Some inverters go to full power, or keep the last setpoint. The timer's default is 3 s. A gateway that starts with no host writes nothing, not even the fail-safe. | promises.md, drivers.md, gateway.md |
| P2 | A `hold` output and a state have no lease and no fail-safe. | promises.md |
| P3 | One keeper's disk at most may be old, empty or corrupt (which is the brief's "single crash"). A leader that lost its disk may apply an old id twice. | promises.md, keepers.md |
| P4 | Only if a copy of the gateway's boot number "survives and can be reached". It "fails in about one seed of the search in 4,000". | promises.md |
| P4 | A device that moves to another gateway "starts a new series" of versions. | promises.md, failover.md |
| P4 | An output with `read_back = false` is written again after a gateway's restart. | drivers.md |
| P5 | "Setpoints within 1 s of a change is a target ... It is not a promise". A plan that can miss it is only warned of. | promises.md, costs.md |
| P6 | Gateways have no standby. An overloaded controller takes on no standby's work. That failover finds a host is "not proved". | promises.md |
| all | No key is stolen, and monotonic clocks agree within 0.1%. | promises.md |

## Added by a later reading

From README, ARCHITECTURE, and docs/ language, gateway, failover, calm, costs, driver-socket, operations, keepers, promises, threat-model and history.
The documents for drivers, SCADA, the console and inspecting were not read again.

- A reading that leaves a threshold is sent at once, and a sum's slack is dealt out again when a share is used up (calm.md).
- A setpoint waits only for what it depends on (ARCHITECTURE).
- A fact costs only the sites that use it (promises.md). Only changed slices are sent (keepers.md).
- A part that can reach no parent still serves what needs nothing from above (failover.md). P12 has it in part.
- A state with the same name, key and columns is kept under a new program, clamped. Any other starts afresh, as does one that is not `kept` at a restart (language.md).
- Rates are integrated with no remainder dropped, and never add. A state stands still when a required reading is missing (language.md).
- A gateway needs no fixed address, and may be behind a router (gateway.md). Held.
- A gateway applies a changed equipment list within a second, and keeps the old one if the file is wrong (gateway.md).
- How long a start may take: 2 s, or 10 s if a host or contact is down (gateway.md).
- `--leave`: a dropped output is held at the value given, or stays at its fail-safe (keepers.md). P41 has only the refusal.
- A fact or a revocation never waits for a shadow. A compile that dies or overruns does not end the controller (keepers.md).
- A rolling restart or upgrade costs no setpoint. `init` run again keeps keys, ports and first keepers. One process at a time has a data folder. A stuck control thread aborts in 15 s (operations.md).
- A lease that only a revoked host granted ends as soon as the gateway learns of the revocation (threat-model.md).
- Control and saves go on if the historian is slow, full or dead (history.md).
