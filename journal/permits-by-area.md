# Permits for a whole grid

**Problem.** After a blackout at ten times Lakeshore, no gateway had a permit in 50 s. Each entry went through every gateway of the plan and every remembered request. The leader first compiled the whole grid.
And three depots passed each request to five keepers twice a second, however far behind those were. At a million that is 64,000 datagrams a second at each keeper.

## No wait for a compile

A permit needs the revision of its gateway's slice, so that an old assignment is not obeyed.

| | |
| --- | --- |
| Take it from the lineage | That maps hashes to revisions, and only a compile gives the hashes. |
| Work the site out from the grid model | A device's site also depends on the program. |
| Give the revision of the whole plan | Most slices are older, so their gateways would wait for ever. |
| Keep the slices on the keepers' disks | Each new program would be written five times more. |
| **Save a roster with each revision** | It has each site's revision and gateways: 8 bytes for a gateway, and about 12 for a site that a change touches. |

A store of an earlier release has no roster, and gets one after its first compile. Only a gateway that must be told its hosts still waits for the plan. The devices come from an index of the grid model,
which is built as a chore while there is still no leader, and then follows patches.

## No rescans

Each relay has a list of its requests that are due. Relays take turns of up to 256, and a batch is 1,024. A request with a signature counts as eight. One that draws no permit *stands*, and is looked at again
only when the ledger changes. Full batches follow each other at once, and others are 40 ms apart. The old cap of 1,024 in 40 ms would by itself have taken 10 s for a million inverters.

## Requests slow down as the keepers do

| | |
| --- | --- |
| The keeper tells relays to wait | That needs a message, and a keeper whose socket overflows tells nobody. |
| Send only to the leader | A relay does not know who that is, and a new leader would begin with no requests. |
| **A window for each keeper, which its answers open** | A datagram costs a token, an answer earns one, and time earns two a second. |

**A wrong guess.** At first every datagram cost a whole token. But only one or two signed requests fit a datagram, while an answer has five permits. So the window closed, and two simulated tests found first commands over 0.6 s late.
Such a datagram now costs an eighth.

## What it gained

The conditions are [those of the step before](the-raft-thread.md#what-it-gained-by-itself), and "before" has that step. The three changes were measured only together. "After" also has the planner by area, which shortens the compiles that share the cores.

| seconds, before and after | 38,000 inverters | 114,000 | 380,000 |
| --- | --- | --- | --- |
| the first permits | 0.97; 0.68 | 3.8; 1.0 | 19.7; 6.8 |
| after a blackout of the keepers too, from the first leader | 2.6; 0.43 | 10.0; 1.7 | none in 50; 10.5 and 11.8 |
| the leader is killed a tenth of the way, from the next one | 0.18 | 0.50 | 3.0 |

In the blackout all five keepers also compile, on the same four cores.

**Roofline,** on paper. A million inverters have 260,000 gateways, whose permits fill about 52,000 datagrams. At 30 µs each, sealing is 1.6 s of a core, and sending is as much of the control thread. Looking at them is
0.8 s of the keeper's thread. They are 55 MB, or 4.4 s at 100 Mbit/s, and two fifths of that is seals. One seal over a hash tree for each area would save those.

## Open

**Poles pass requests on after 3 s,** in case their depots cannot reach the leader. The benchmark has no poles. At a million inverters, 59,000 of them would each call five keepers, which the windows bound only to two datagrams a second each.
Their handshakes alone are 59 s of each keeper's budget. This is worked out, and not measured.

| | |
| --- | --- |
| A depot tells its gateways that it hears a keeper | While the keepers are down it hears none, so every pole would be calling when they came back. |
| Poles wait for longer on a larger grid | The same, and no pole knows the grid's size. |
| Poles send requests to their depot, which passes them on | It does not help if the depot is the one that is cut off. |
| A pole *refers* its requests to a depot, which sends one back if the pole is to call | It does so at once for a gateway that it does not hear itself, and otherwise for one pole in 7 s. That is 450 poles a second at a million. |

The last was built, with its tests, in commit `7376fcc7`, and is not in use. It adds no field and no duration. It changes the timing of any slow start, and with it seed 32 had a needless lapse and two tests of known issues passed.
We did not find out whether it caused those.

A second try, in commit `a2463b7e`, mends what the first got wrong. A turn ends as soon as the leader answers. A depot counts a gateway as heard for 7 s, since a strained one asks only every 2.5 s, which would have let every pole through.

| | result |
| --- | --- |
| Refer to the depot that was last heard, and wait 2 s | Of 360 simulated tests that finished, two failed. With its depots just dead, a gateway with an empty disk found its hosts too late. Seed 50000009 converged 1.7 s late. |
| Refer to every depot, and wait a round trip and 300 ms | The first passed, and the seed was 0.26 s late. On 30 other draws of its harsh links it failed once, and never without referrals. |
| The same, but not in an area that has a keeper, whose poles are few | Both passed. The other simulated tests were not run again. |

The last row passes that seed by leaving its areas as they were. So in other areas referrals may still slow a start on harsh links, and small simulated grids seldom try them.

## At ten million, on paper

| what | there | |
| --- | --- | --- |
| Permits through one control thread and link | 16 s, and 44 s at 100 Mbit/s | This fails first. Followers could seal and send a committed batch. |
| Requests at a keeper that answers none | 64,000 datagrams a second | The window's floor would have to fall with the grid's size. |
| A snapshot | Over 400 MB, held four times as it is unpacked | It would have to go by area. |
| The log | 2,500 small entries for a blackout | One log still does. |

So load never calls for a log in each area. Only the wish to restart gateways in an area that is cut off would, or a ledger that no longer fits one board.
