# A change costs one message and its acknowledgement

**The problem.** A deploy, a wide fact and a stop together overloaded a machine that could bear the busy grid. Each cost a gateway several times the two messages that it needs, a deploy waited for fixed turns, and repeats took no notice of the load.

## What was sent

Messages were counted where they are handed to the links, by kind, with a throw-away patch. The grid is a simulated Lakeshore of 40 controllers and 399 gateways on standard links, seed 21401.
The figures are for each gateway, above a calm grid's, and include what controllers send each other. They leave out frames, answers and mirrors, which [bands](bands.md) govern.

| change | before | the largest part | after rules 1 and 2 | what is left |
| --- | --- | --- | --- | --- |
| a deploy | 7.4 | a check-in, keepalive and receipt with the first host: 3.4 | 5.6 | 2.2 with the gateway, and 2.8 to deliver slices |
| a put for every other inverter | 14.0 | the same with three hosts: 9.0 | 6.2 | the same, and 0.7 pieces of long assignments |
| a stop | 11.7 | offers from three standbys, and their replies: 6.2 | 6.5 | 4.6 for the piece and its manifest, and 1.9 between controllers |
| a lift | 9.1 | the same: 6.1 | 3.3 | |

The simulator's operator counts no confirmations. On real processes, with 81 gateways, `poletop stop` cost each **19 more** messages for that alone. Nobody had counted those. They are now 2.9.

## The rules

1. **A gateway acknowledges once, to the host that gave it the change, and that host tells its twins** in one batch. A twin that is not told takes its turn as before. It waits a round trip longer, but gives a stop without offering it first, so a stop is no later when the first host is dead.
   With one host just killed, 99% of inverters had it after 279 ms. With two that was 402 ms, against 408 before.
2. **A change that keeps a gateway's outputs draws no check-in.** The acknowledgement raises its remit. Outputs are compared in any order, since a fact may move one to another duty. That alone was about 6 of the put's 14.
3. **A lost assignment is sent again once most of the site's have been taken.** It used to wait for a reminder, which set off check-ins with every host. On 1,000 controllers those fell from 837 to 77.
4. **An offer waits as much longer as replies are late.** A stop waits at most 150 ms more for each try.
5. **Each area whose gateways take a change promptly brings the later turns forward.** See below.
6. **A gateway says when its confirmation has settled,** so it is polled once a second and not every 400 ms. A standby is told which gateways to ask, and a host asks once for all its depots.
7. Only the first depot says twice that a change has begun, which saves 0.5 datagrams for each gateway of a grid of 24 controllers.
8. A gateway offers what its hosts may lack to one after another, and in a queue it repeats a question to two hosts and not four. Neither was measured by itself.

## Whose word a twin takes

A stolen pole can withhold a stop only from gateways that hear nobody else. If twins simply believed it, it could withhold one from its whole site.

| option | why not |
| --- | --- |
| The gateway acknowledges to all four hosts. | Five messages for each change, and ten for a stop. |
| A twin believes two hosts, or a substation controller. | Three messages, and two stolen poles would do where it takes four now. |
| The host hands out a password in its receipt. | Every receipt is longer, and the password outlives a change of key. |
| **The gateway adds a proof for each twin,** keyed by their session. | Chosen. It costs 17 bytes for each twin, on both hops. It is also void once the gateway has restarted, as it must be. |

## Turns

[Fixed turns](areas-begin-in-turn.md) spread a large change over 2 s whatever the machine could do. A depot's confirmation would have been the cheap signal, but it comes before any gateway has done its work.
So a depot says when half of the gateways that it hosts have taken the change. If that is within 70 ms of the quickest area's time, later turns come sooner by twice that area's own. A lost word, a dead area or a queue leaves the fixed turns.

On 1,000 simulated controllers a deploy was in force after **2.18 s, against 3.26**. Of both, 1.0 s is the compile and the save.

These are for 200 controllers, which send about 12,000 datagrams a second, on a machine that can carry only so many. Each cell is one draw: when the last inverter switched, or the inverter-seconds of fail-safe.

| datagrams a second | no turns | fixed | forward by 1 | **by 2** | by 4 |
| --- | --- | --- | --- | --- | --- |
| no limit | 0.71 s | 1.82 s | | 1.12 s | 1.05 s |
| 30,000 | *26,966* | 2.11 s | | 1.16 s | 1.22 s |
| 24,000 | | 1.95 s | 1.33 s | 1.59 s | 1.74 s |
| 22,000 | | 2.01 s | *19,510* | *20* | *22,469* |
| 21,000 | | *15,958* | *20,123* | *23,187* | *25,861* |

So quick turns need about a tenth more room than fixed ones.

## Wrong guesses

- That rule 4 would quieten the standbys in an overload. A standby is seldom late itself, and has too few round trips to see that its gateways are. With 251 real gateways on a full core, each was still given the stop 4.8 times, and offered its manifest 2.9 times.
- That offers were the largest cost of a stop. Counting its confirmations was.

## What stands in the way

- **The target of four messages is met only by a lift.** A stop is two changes, since it goes out before it is saved. A deploy's slices cost 2 to 2.8 messages for each gateway, mostly in offers and confirmations between depots and hosts.
- **A fact still waits behind a deploy's compile:** 0.7 s on Lakeshore, and 9 s of the 19 that were measured at a million inverters. Nothing was built for it. A plan names its revision, so a fact that overtook would void the deploy's sealed slices, and the deploy needs the process that remembers the last plan.
  It would take a second compiler with a planner of its own, at 1.6 GB for each million, and a second sealing of the deploy. Or else the planner must be able to set a new program aside between batches.
- An area with one absent gateway has all its depots and that site's hosts ask each other for the whole 5 s of a count.
