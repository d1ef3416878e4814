# A start still collapses on a machine that could hold the grid

**Nothing here is in use.** The best option gains too little for a new mode in every gateway, and [its patch](resting-at-a-start.patch) applies to the commit that added this file.

**The problem.** With 800 controllers on 32 cores, 90,000 inverters that start at once never come under control, though they do if the rig switches them on slowly.

**The model.** The simulator shows the same with one queue for all datagrams (`Options::datagrams_per_s`). The grid is Lakeshore with 60 controllers, 2,400 inverters and about 620 gateways, from its seed 7, under `curtail.rules` on standard links.
Calm, it sends 3,300 datagrams a second. With no limit its start takes 2 s and 62,000 datagrams, which is 100 for each gateway, or nineteen seconds of service.

## What fills the queue

| when | what |
| --- | --- |
| the first second | Each gateway calls five or six controllers, and repeats each call or check-in every 200 ms. Nothing has come back yet, so it cannot tell a queue from loss. |
| to about 9 s | The queue is as long as sockets allow, which is 3 s. It carries those repeats, and a receipt and an assignment for each. Round trips look like a slow link's, on which a gateway sends two copies. |
| then | Hosts call the gateways that they lack, and gateways ask every host. A feeder is served only once all its gateways are prompt together. |

## The options

These are seconds until the last inverter has its first setpoint, in **one draw** each. A dash is not within the run, which lasted 23 to 40 s.

| room, as a multiple of calm traffic | 2.1 | 3.0 | 3.6 | 4.5 |
| --- | --- | --- | --- | --- |
| nothing | - | - | | 19.7 |
| *Resting,* in its first form: a host's call ends a rest, and one answer ends all resting | - | - | | 12.3 |
| The rules by which [overload](overload.md) ends, as they were first written. The rows below have those too. | - | - | 30.9 | 14.9 |
| No second copies of a check-in before the first receipt | - | - | 26.4 | 14.9 |
| That, and the gap between those check-ins doubles. This is *backing off*. | - | - | 20.0 | 15.3 |
| Resting | - | 36.6 | 18.8 | 12.1 |
| Resting, more warily: from a delay of 0.6 s, until one of 0.2 s, in rounds of 4 s | - | - | 23.9 | 17.6 |
| Resting and backing off | - | - | 15.6 | 12.4 |

**Resting** is a start that is paced by acknowledgement. A gateway that has yet to be served for 2 s falls silent once messages from two controllers have each taken a second. Each site then has one turn in 2 s, at which its gateways check in,
and they go on if the receipt is prompt. Each later rest has rounds twice as long. The wary form had no lapse with room for 3.6 or more, where the plain one had 854 and 482.

**Why it is not in use.** A real machine is to be filled to about 1.3 times, and this does not work at 2.1. It adds up to 2 s to the return of a gateway that restarts while its links are slow, out of the 5 s of promise 1.
And on a real machine the delay is the gateway's own wait for a core, which the model lacks. It was not tried on real processes, and the fault tests were not played with it.

## Wrong guesses

- **That a gateway could act on late replies in time.** The first comes after 2 to 6 s, and the queue is full after one. No option had half of the inverters under control before 9.7 s.
- **That a call from a host that has begun should end a rest.** Hosts go on calling while anyone asks them, so all the gateways woke together as the queue drained.

## What to try next

The first second must be cheaper, whatever the load. A gateway could call one contact and widen only after a timeout, and open its standbys' sessions once it is served. That would change every start, and so every fault test.

Deploys are [still paced by a fixed turn](areas-begin-in-turn.md). A depot confirms that a change has begun as soon as it has the slice, which says nothing of its gateways' load. Pacing by acknowledgement needs word from the hosts that their gateways have taken the plan, and was not built.
