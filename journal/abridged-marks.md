# Abridged marks

**This is built, but is not in the tree.** It is in [a patch](abridged-marks.patch), since [a fault test failed with it](#why-it-is-out).

**The problem.** The busiest board in `field-faults` carries about 300 kB/s against a target of 130, and a calm gateway 349 B/s against 270. We counted each field of each message for 20 s on 30 simulated controllers.

| MB, without headers | `calm` | `field-faults` |
| --- | --- | --- |
| gateways' frames; answers | 0.32; 0.56 | 0.98; 2.46 |
| mirrored frames, and of those the gateways' boots | 2.24; 0.48 | 3.18; 0.63 |
| marks | 0.69 | 2.59 |

One lost packet puts a site's hosts [in company](floors-and-marks.md) for 2 s, and each then lists its floors twice for every answer. A list had over 7 bytes for each gateway, of which 4 were a route that changes only when the gateway restarts.

**The change.** A host whose children are all gateways sends each id modulo 255, and a digest of the whole list. A twin takes the route from its own table, and the nearest id. If the digest differs it drops the mark, as if that were lost.
A wrong reading passes once in 2³², as with the short marks. For 2 s after any gateway restarts, returns or leaps ahead, the list goes in full. So it does under a long lease, and between sites, where twins may hold the frames of different hosts.
No packet goes at another time, but a list then fits in its batch's datagram.

| kB/s at the busiest board | before | after |
| --- | --- | --- |
| 30 controllers, two draws: `calm` | 85 | 76 |
| `field-faults` | 169 | 137 |
| 100 controllers, one draw: `calm` | 160 | 139 |
| `field-faults` | 303 | 266 |
| a cap on cellular links, 50 controllers, two draws | 603 | 533 |

Under one in a thousand of these marks could not be read. Gateways' bytes are the same. **Both targets are missed.**

## Why it is out

Smaller packets give every simulated run another draw, and draw 40 of `gateways_that_go_dark_together_under_a_hub_cost_the_others_no_failsafe` then had a fail-safe. The root took a standby's frame that was only fuller, 4 ms before the first host's much younger one.
It was then behind for 400 ms, and did not push the answer that was at last proved, since that was neither a move nor a renewal. **That cause is in the tree too.** To count it as a move would probably cure it, and has not been tried.

The suite was stopped early, and had a change for overload in it as well. Two more tests had failed by then. One was that change's, and the other, `known_issue_a_queue_of_deploys_on_harsh_links_converges_in_time`, was not traced.

## What was not built

The gains here are by arithmetic, unless they say otherwise.

| option | gain | why not |
| --- | --- | --- |
| Mirror each calm frame once, and not twice. | An earlier study measured 16% at the busiest board. | It also measured 6% more at gateways, since a twin that has lost a batch calls them. |
| Send an abridged mark in place of the repeat, and let a twin ask for what it lacks. | About a fifth when calm, and a tenth through faults | It is the best next step. But it adds a round trip to each repair, and so needs the failover stories played again. |
| Leave the boot out of a repeat. | 4% | A frame could be filed under the wrong start, so it needs a digest of its own. |
| Code each mirrored frame against the one before it. | About 7% | It costs CPU for every mirror. |
| Trim the fields of frames and answers. | About 5% at a gateway | An exchange is 186 bytes, of which 104 are headers and tags. 270 B/s allows 145, so it needs a shorter tag or a longer beat, which cost security or the reserve. |
