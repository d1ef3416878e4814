# Searching the new core

The gateways, hedging and bands had run one healthy scenario. The old fault tests and a wider [search](../testbed/search/README.md) were turned on them.
All timings were taken on a busy machine.

## The result is a miss

The aim was 100,000 new seeds with no broken promise. **2,100 were run on nearly the last code, and 3 failed**
(`poletop search --seeds 3010000..3012100`). All three missed promise 1's deadline with a device in fail-safe: 3010365, 3010908 and 3011821.
All are on harsh links, and the first two come just after a burst of deploys or restarts. [Their causes](#the-misses-of-promise-1-by-cause) were looked for later. The last two rules in the table came after that run.
The first 400 seeds, before most of these fixes, had 25 failures.

One more kind is open. With packets held back both between controllers and to gateways, a calm scope drops a live child for a moment, in about one seed in 1,500
(2001373 and 3001070, until the timing shifted). Asking for renewals up to 300 ms earlier on such links was tried, and not kept: in 1,000 s of the village it sent 18% more
packets, and had one fail-safe where there had been none.

## What was found

| found by | what happened | the rule now |
| --- | --- | --- |
| 14 of the first 400 seeds | A gateway with an old disk wrote under an old revision. | The boot record holds a revision. The gateway's model found this at the same time, and its fix was kept. |
| 2000085 and others | A gateway that was paused or cut off during a deploy waited up to 20 s for its assignment. | Hosts remind it until it says that it has noted the revision. |
| 2000229, 2001019 | On harsh device links, check-ins and handshakes backed off past the deadline. | While catching up, an unanswered check-in is repeated within 400 ms, and a handshake within 800. |
| 3000871, 3001081 | **A version was used twice.** Hosts confirmed a boot record up to 500 ms before storing it. They lost power, and then the gateway lost its disk. | The receipt waits for the store. The daemon's own sync is still not waited for. |
| 16, 3000201 | A new inverter was given a needless fail-safe, at once or from a plan that was still rolling out. | A new output starts as if it had just had a whole answer. |
| 2000274 | An answer was sent and never traced. | Any reply that carries the offered frame counts as sending it. |
| `a_host_that_is_cut_off_alone…` | A restarted first host replied before it had a frame, so its standby was no longer asked. | Failing back waits for a fresh frame that covers as much. Fail-safes in 300 s of `probe.rules` on harsh links went from 1,083 to 0, with other changes of the same hour. |
| `with_every_keeper_down…` | A host with an empty disk waited for the keepers, though its standby had its slice. | Each new session is offered the slices that are meant for it. |
| `…while_packets_are_held_back` | Failover took up to 1.5 s. One held-back datagram counted again in every later round trip, so timeouts grew to 500 ms. | Each datagram gives one sample, and each ask keeps its own deadline. A part is stuck after two silent hosts. |
| `links_that_are_too_slow…` | Links that became slow woke every standby until the estimates caught up. | Five late samples in a row move the estimate at once. Three was tried, and slowed failover on links that hold packets back. |
| `…while_packets_are_held_back` | It failed again, at 1.02 s, when the timing shifted. Capping the wait for an idle standby did not help. | A sample far above the mean is left out, unless it is the fifth in a row. |
| `a_reserve_that_is_cut_off…` | A standby gave a partial answer just after waking, and it replaced a whole one. | A frame that covers less waits until the one held is stale, even from the same host. |

A wrong guess: asking less often on links slower than 250 ms cut harsh traffic by 29%, and multiplied fail-safes by 30. Repeats are what keep leases alive there.

No failure was traced to wrong bands or to slow boards.

Two limits were put on the search after it had run, because it went outside what is promised. A gateway's disk is kept if several controllers lose theirs (2000937 lost every copy
of a boot record). And a program of the second edition may be refused, since a later fact can make it divide by zero (3000763).

## The misses of promise 1, by cause

A wider search gave more seeds, and a log of every note sorted them.

**Old plans filled the links.** This was most of them: a burst of deploys, mostly on harsh links. In 3016165 the gateways left five old plans at 16.7 s, and those trees talked until
about 26 s. Wanting ran out one level at a time, 2 s for each, up the tree and down again. Each level took the silence of the one that had gone to sleep for a failure, and woke standbys.
A pole sent 1,400 messages in a second, where 150 serve, and the new plan's frames were dropped with the rest.

Fourteen seeds that had failed were each played in four other draws (`poletop sim --seed`):

| rule | runs of 56 that missed | inverter-seconds in fail-safe | packets dropped by full links |
| --- | --- | --- | --- |
| As it was. | 16 | 14,181 | 335,000 |
| **Kept:** a part wants its neighbours only while the last note of one wanted it. | 8 | 12,865 | 225,000 |
| That, and an edge that does not want its neighbour sends as little as a strained one. | 3 | 11,019 | 145,000 |
| Those, and a gateway stops wanting a plan that it never used 1 s after the next comes. | 4 | 10,626 | 140,000 |
| The same, at once. | 2 | 10,296 | 119,000 |

The last two were switches in a trial build, and were not kept. They gain little, and a steady stream of deploys could keep a gateway from ever taking a new plan.
The third row (0ecd9bb) is better here, and missed promise 1 in one of 3,500 fresh seeds (3301512, of `--seeds 3300000..3303500`). It was taken back because two tests failed with it.
In `controllers_that_are_all_held_up_together…` standbys served a pole for 2.13 s, where 2 are allowed, and in `wrong_bands_cost…` wide bands sent 1,526 packets against 1,521.
Limiting it to old plans failed two seeds of the search. The rule that was kept has had no fresh seeds, and it halves this cause without removing it.
**3140230 still fails with it.** A regression test of that seed, 3290212 and 3016165 is therefore not in `seeds.rs` yet. It is in 0ecd9bb.

**A host with an empty disk got its slice by luck.** The change above shifted the timing of `with_every_keeper_down…`, and it failed. The host waited until its standby's
routine poll happened to choose it, which took 4 to 15 s in six draws. Now a standby that is computing a site pings the hosts before it, and the same draws take under 1 s.

**A long burst of loss, just after a site's only host returns** (3018358, 3010908). A gateway calls a dead host twice a second, and needs four packets in a row to get a session.
Harsh links lose packets in runs, and one gateway's nine or ten calls came to nothing. The run of losses is inferred, since the log did not show handshakes. It is left as a limit,
since calling faster is paid for by every gateway of every dead site.

**A parent believes a standby that is falling asleep** (3160218, a fail-safe of 2 ms on standard links). This is open. The first host's renewal timer rang just before its
gateway's frame came, so its frames were 200 ms older than the standbys', and lost to them. A rival gets no answer if its readings go above the parent, so the first host had none for 1.4 s,
and the gateway was asking only it. Letting a better host win with a frame up to 200 ms older was tried. The model check refused it, since belief can then go back to before some news.

## Planted bugs

`testbed/checks/planted/run` caught all sixteen, searching from seed 2,000,000.

| bug | caught by | after this many seeds |
| --- | --- | --- |
| an age that restarts at each hop; a lease 50 ms too long | `stale` | 0; 2 |
| no revision check; a revision forgotten at a restart | `order` | 0; 42 |
| a renewal written again; a boot number from the disk alone; writing while the last start's leases hold | `duplicate` | 0; 9; 10 |
| an answer joined with the newest choice; a partial sum counted twice | `phantom` | 0; 1 |
| frames of any plan; an assignment mentioned once | `convergence` | 0; 254 |
| every lane from one view; a slow failover | a fail-safe in a gentle seed | 4; 2 |
| one reading jumps twice | the counting program | 2 |
| acknowledging before the sync; voting with an empty disk | the look at the disks; `lost_save` | 0; 38 |

## Speed

Nothing was made faster. 90 controllers and 1,500 inverters for 43 s take 15 s of one core in a release build, with the checks. The profile is flat: its top entries are the
checker's, no function of a gateway or controller has 1%, and the allocator has about a tenth. A seed of the search takes 0.6 s, and its top entries are the allocator's and the B-trees'.
