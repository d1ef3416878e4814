# Twins: the child's end, the wire and the gateway

The edge was written afresh from [the model](twins-model.md), and [failover](../crates/edge/protocol/README.md) states what came of it. This records each place where the product leaves the model.
Unless it says otherwise, a number is one simulated run of 30 controllers with seed 41, the seed on which the rules were tuned. Few changes were measured alone, and where no number is given there is only a test that failed without the change.

## What it gains and costs

| | old edge | twins |
| --- | --- | --- |
| `harsh-field`, deep trees: p99, and time unserved | 1,125 ms, 1.72% | 440 ms, 0.045% |
| `harsh-field`, flat trees | 716 ms, 0.06% | 366 ms, 0.001%; a later build gave 513 ms, 0.069% |
| `ordinary-day`: unserved, and power offered | 0.48%, 96.6% | 0 to 0.006%, 100% |
| cellular links, p99: deep, flat | 193, 156 ms | 151, 141 ms |
| slow meters, p99 | 282 ms | 55 ms |
| seeds of 2,000 that break a promise, in the first search | 18 | 27 |
| a calm scope's peak when all links become slow, against its usual (early build) | about 15 times | about 23 times |

On flat trees a gateway costs 225 B/s when calm, 435 when busy and 811 in `field`. Three targets are missed: 200 B/s when calm, four times in a surge, and a busy packet of 67 bytes.

## The wire

A note costs 12 bytes beside its values. Empty fields cost nothing, numbers are short, and a build skips fields that it does not know (a unit test shows that; no upgrade in waves has).
A channel has a one-byte alias on each link, and names of frames are relative to the receiver's start. A note up is 21 to 23 bytes, and one down 35 to 38. Bands add about 18 to two in three busy frames.
IP, UDP and the link took 52 when this was measured.

The aliases first had a bug of safety. They were dated by when they arrived, not by when they were sent, so that a delayed packet could be read under the wrong revision.

## Departures from the model

| departure | why |
| --- | --- |
| Round trips are measured. The limit of age follows the median gateway, falls only once children can have heard of it, and is the lease where giving up cannot save a lease. | The model was told its round trips. One slow gateway should not set everyone's times, and a child must not be given up by a limit that it has not heard. |
| Terms are told again when the beat changes. | Otherwise a calm child keeps the old beat. |
| An aggregator that is itself a host of its parent is timed for the parent's other twins. | It measured no hop at all, so the twins gave it up too soon. Nine of ten search seeds with short totals then passed, but those were the seeds studied. |
| Bands are whole in each frame that has them, and named by a digest. A child keeps them through a change of host, and a host drops stale ones. | Any twin's frame must be usable alone. In a real run that killed a host, the worst correction fell from 1,167 to 206 ms. |
| The best host wins ties, by 50 ms for each place. | A twin's copy of news held the best host's later moves out for about a second. |
| A frame says which branches it lacks, as 32 bits. | Counts of missing gateways cannot tell two frames apart that lack different branches. It replaces the old flag for recovering. Reviewed, and accepted. |
| At most six packets of an edge are in flight, and notes are spaced by what a round trip exceeds 400 ms. | The model's links never filled. With other changes, full links went from 8,800 to about 5,500 packets a second. The window was reviewed, and accepted at five. |
| A frame with no time for a second try goes to three hosts if the child's own link is slow, and else to two. | With two always, deep trees on harsh links were 2.05% unserved, against 0.66%. |
| A child leaves a host that is over a tick slower than another, and tries it every three ticks. | Unserved in `harsh-field` fell from 2.57% to 0.045% (deep) and from 1.83% to 0.001% (flat). |
| Moves have a bucket of two, filled every 180 ms. News has four, and one in 1.5 s where the model had 3 s. | With related changes, a churning grid went from 1,268 to 1,570 B/s. |
| An echo clears the wait only up to the note that it names. A reply without a frame makes the parent wait. | The model had one frame in flight, and always had a frame. |
| Giving a child up is news. | Otherwise a dead gateway delays a correction by a beat. |
| Only a child's first host mirrors, but for news and frames that end a gap. | Mirrors are about half of all packets on slow links. |
| When a child left is kept in the table, not in the computation. | An idle twin restarted its timers when it took over. |
| The trail orders one route's answers by their ids. | Two answers by one route that crossed made an output reverse. |
| A gateway that refuses an answer asks for younger readings only if an output would differ. | Asking always cost 1,000 B/s in `field`, against 811. |

Apart from the two that say so, nobody else has yet looked for a more general rule behind these. Several add a duration, and they are the first place to look for something to delete.

## Not built

- Rule 4's "only the lease gives up a required child", which [would gain nothing](giving-up.md).
- The old pacing of heavy frames.

[News and bytes](news-and-bytes.md) has the form that always sends to two hosts, and what became of slow links, dead hosts and news after a failure.

## Checks

`edge/tests/choice.rs` checks the whole choice of frame against four properties, and catches seven planted flaws. Eight known issues of the old edge passed, and are plain tests with their limits unchanged.

## Open

- One run with a stopped clock held a value 31 ms beyond its lease. It has not come back, and the cause was not found.
- In deep trees the route changes with nearly every answer. [That, and what is left of the special cases,](slack-in-deep-trees.md) have a page of their own.
- Three of the 54 tests in `seeds.rs` fail: an omission in seed 14388, another in seed 8, and late convergence in the flat seed 50000019. The last two stop at their first failure, so there may be more.
