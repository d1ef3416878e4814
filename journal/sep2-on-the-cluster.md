# IEEE 2030.5 as a driver of the running cluster

[The protocol](sep2-server.md) was built behind a stand-in. This entry is about `crates/control/utility`, which puts real gateways behind it. One constraint shaped most of it: no plan and no
message between nodes could change, so that every simulated run stayed the same.

## Many gateways, and one loop

A gateway had four threads: control, disk, drivers and watchdog. 500 feeders would have had 2,000.

| option | |
| --- | --- |
| One gateway for the whole server | Rejected on paper. A gateway belongs to one site, and its assignment may have 1 MB. |
| A second loop, as the plant has | Rejected. Starts, stops, disks and keys would have been written twice. |
| **The daemon's own loop as a `step`, with a `Driver` for its equipment** | Chosen. A socket's epoll descriptor can itself be waited for, so each daemon is a tokio task. Stopping became three stages, so that all stop at once. Disk work is handed to whoever runs it. |

Clients have other threads than gateways, since a gateway that is 20 ms late counts itself as overloaded.

## Where a registration is saved

| option | |
| --- | --- |
| A patch of the grid model | It needs the role `administer`, on a machine that faces the internet. |
| A program of the server's own, with only facts | A key that may deploy a program may claim any device. |
| Facts that each program declares | My first design. But a change to an `everywhere` fact replans the whole grid, a fact at a device keeps that device from being deleted, and `check` warns that nothing reads them. |
| **Three facts that the keepers know without a declaration** | Chosen. They already kept rows that no program declares, so it took 15 lines. The server's key is limited to those facts. |

The server reads the end of the history each second, and fetches the model or the facts only after a record that could touch them. Its own saves are skipped.

Saving each batch as soon as the last was saved made 2,039 revisions in a minute for 10,000 clients, and each revision reseals some slices. The gap is now 50 ms for each request of the last batch, up to a second.
A fixed second would have made an aggregator that registers 10,000 devices in turn take three hours.

## One server at a time

Permits do not fence a second copy of a gateway: "never run two" was the operator's job. A server's spare is exactly such a copy.

| rule | why not |
| --- | --- |
| Serve until the keepers name another | A server that is cut off or paused never hears that. |
| Serve only within 4 s of the leader's word | Keepers would be on the control path, and every client would fall to its default when they were down. |
| **That, or within 4 s of a reply from a host that has not refused our session since the leader's word** | Chosen. A host has one session for each name, so a successor's handshake makes every host refuse the old server. The new one waits 5 s. |

A gateway that has been refused while its server has no tenure keeps quiet, or it would take its sessions back. The disk remembers its claim, so a machine that reboots does not take the seat from its successor.

I first let any one host do, and took it that a server which is cut off together with some hosts was beyond cure. The faults check showed the price: both served, and 72 clients went back to an older fact.
The cure is to make the *new* server wait. The old one needs a quarter of the hosts, and the new one over three quarters, or an operator's word. Majorities would have stopped control with two of three controllers dead, which is likelier
than a move, and has no operator at hand. Once a disk has been alone it remembers that, so a restart waits for nobody.

One cost remains. If the hosts all restart [at once](bugs/sep2-restarted-hosts-silenced-the-server.md) while there is no leader, the server waits for one, as a gateway that starts does.

## A calm lease is too old

The rule that a lease of two polls leaves no gap assumed that a lease is never more than half a poll old. A calm scope renews when a sixth is left, so with the shortest lease a control would have been shorter than a poll.
Allowing for that would have made the shortest lease about eight polls. The driver instead asks for a renewal at a period that follows from the lease and the poll, by the request that a gateway makes before it stops. Gateways of one site ask in phase.

The compiler refuses a shorter lease, and not the server, so that `check` and a deploy say so. That is why `poll_s` is a column of the grid. It looks only at devices that the program claims, so a named program with a lease of 2 s can share their table.
The column is `sep2`, and not `lfdi`, since a grid in force may have an `lfdi` for other reasons and must go on compiling.

## Future controls only tighten

Utilities publish envelopes above the default, a day ahead. A device would follow those with the cluster dead, through any tag or stop, which is what a lease is there to prevent. So a row is published only so far as it tightens the fail-safe.
That is what a schedule already does at a gateway that is cut off. To let a home export more through an outage, lengthen the lease, up to an hour.

At first a leased control displaced any row that it overlapped. A device was then a poll late for each row, and ignored the whole of it if the cluster died just before. Now the leased control is cut where a tighter row begins,
and the rest of a row is published from the lease's end.

## What real clients showed

- **I answered 503 while a device's setpoints were not yet known.** `py20305` registered a second after the server began, met that in its discovery, and stayed uncontrolled for the two minutes that I waited. It retries a failed connection, and not a status.
  Such a request now waits for 4 s, and is then hung up on. So is every request to a server without tenure.
- **A `power` that no rule reads counted for 1.5 s,** so `status` called each home too slow, and the history had no energy. A driver can now say how long its samples stand for operators.
- **The historian held a reading against the present limit,** however old it was. For a slow one it now takes the driver's verdict.
- `py20305` calls an inverter's output *forward* in one mode and negative in another, and the standard's forward is into the premises. No rule fits all. Without the column `forward`, an inverter's power is its magnitude, which is right for anything that only generates.
- **A restore of an older backup undid a registration.** `py20305` met a 404, dropped its program, never registered again, and kept its last limit for good. A running server now saves again what a restore has lost,
  and a poll of a device's controls counts as its registration. That client would do the same if its device were taken from an aggregator, and no server can prevent it.
- One phase, or one direction's register, was taken for the whole power, and could confirm a stop. What has been declared, or posted beside it, must now be there.
- A client does not respond to its default control. So under an override even a fail-safe is sent as a control, or a stop could never be confirmed.

## Inputs that no rule reads

A gateway keeps only 1,024 inputs that its assignment does not name, since a client of its socket could name any number. So a gateway of over 80 devices was given only power and voltage, and `watch` showed nothing of another input that was declared and not yet read.

| option | |
| --- | --- |
| Give every gateway all eleven inputs | Each is in every report, and in every minute of the history. Under the load that is seven for each device, where two are wanted. Not built. |
| Put declared inputs in the assignment | It changes the plan of every gateway, for the sake of a display. |
| **The server reads the declarations from the keepers** | Chosen. Nobody can watch an input that is not declared, so it gives just those, with power and voltage, each for as long as its `fresh`. The grid bounds them, so the 1,024 do not apply. The rule of 80 devices is gone. |

## Not built

Several servers for one cluster; metrics of the server's own, beyond each gateway's; `power(limit_kw)`. [Subscriptions](sep2-subscriptions.md) came later.
