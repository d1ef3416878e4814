# A declared lease and pace, at the edge

## The problem

A calm gateway cost about 870 MB a month, since its lease of 2 s had to be renewed twice a second. The targets were 40 B/s under a lease of 10 s, 19 under 60 s, and 100 MB a month with
six busy hours a day. Nothing else was to get slower, and a program that declares nothing was to send the same packets.

One constant had stood for both a setpoint's life and how long anything may be waited for. Most of the work was to find each wait that had quietly grown with the lease.

## What follows the lease, and what does not

`plan::Timing` is in each part and duty. The beat, the age at which a child is given up, and an equipment's timer follow it. Hopes for a missing gateway, second opinions, the wait for a first frame
and the silence after a start stay at 2 s.

| decision | what else was considered |
| --- | --- |
| There is no longest lease. A link keeps an old pair of clock readings, and a peer that has just been met dates old frames by a witness. | One longest lease for all plans would have made every restart wait an hour. |
| A scope in which a timer reads another gateway's sensor keeps the rhythm of 2 s. Only its setpoints last longer. | A frame has a few seconds of the past, and no timer may miss a dip. So such a scope saves no bytes. |
| A reading that has drifted by 4%, and six times its noise, is a move even inside its bands. | Otherwise the first cut after a cloud rested on the power of a minute before, and cut nothing. |
| A silent child is given up early when younger readings keep being asked for. | One dead gateway held its scope's states up for a whole lease. |
| A change in the count of missing gateways is not pushed to gateways. | In a large scope one comes or goes all the time. |

One calm feeder in 52 never rested. The guess was a band of zero width. In fact bands are acknowledged by a digest of one byte, and once in 251 changes the new bands had the old ones' digest and were never sent.

## The pace

Gateways send their moves in waves, and one answer serves a wave. Only the gateways' edges are paced, since a wait on each level would add up. An output also keeps nine tenths of the pace between writes.

At first everything but news waited for the wave. A tester (a model) who wrote none of the code showed three things wrong with that, at a pace of 10 s. A fact waited, and its inverter failed safe meanwhile.
A schedule's short row was never obeyed. And a droop has no comparison, so its first cut came up to 8 s late, or missed a swell. The rule is now that only values which keep moving wait.

Each step was measured on a village whose readings always move, at 60 s and 2 s, in bytes a second for the median gateway:

| change | B/s |
| --- | --- |
| Everything waits for the wave. | 124 |
| A gateway's first move after a rest of its own goes at once. | 152 |
| The rest is counted from the last note that was no echo. | 145 |
| It is counted from the last answer in which any gateway had moved. | 126 |
| A host does not echo a wave before its end. | 117 |
| Other plans never wait, and a leap or a schedule's row is news. | 105 |

The last fall was not expected and was not traced, and each figure is of one run. On real processes the droop's cut then took 0.25 to 0.38 s.
A leap is judged against the largest recent step as well as the mean. By the mean alone, an inverter's response to each paced write would be news.

## Kept choices

A part kept every choice for a whole lease, which at an hour is tens of thousands, each with a frame of every child. It now keeps the last 256, and those that the last answer named.
The count alone would not do: a parent that has stopped hearing a child goes on answering its last frame, and those answers still bring the others' news.

## Restarts

A gateway that stops leaves a long lease running only at equipment whose own timer leads to the fail-safe. Its next start holds its own fail-safe back, and marks its first write as perhaps in force.
At first it held back for the whole lease even when it had answers and no permit, and so ignored an over-voltage for 32 s. It now waits 2 s in that case.

When all the hosts of a site restarted, none could reach a calm gateway for up to 26 s (seed 200000140). A host now keeps each gateway's address and session number on disk, and sends a reset there as it starts.

## Figures

These are simulated, with 40 controllers and 399 gateways behind a NAT of 30 s. Each is one run, from before the last changes to the pace and to the proof of order.

| | 2 s | 10 s | 60 s, pace 2 s |
| --- | --- | --- | --- |
| A calm gateway, in B/s | | 40.0 | 16.7, and 18.8 on cellular links |
| A busy one on cellular links, with its start | | | 88 to 94 |
| First reaction, median and 99th percentile, in ms | 50, 54 | 50, 55 | 50, 54 |

That makes about 95 MB a month with six busy hours a day, **without the history, which was not measured.** A feeder that always moves costs more: see [the manual's table](../docs/performance.md#data-plans).
A grid-wide total at 30 s, in a program of its own, added 5% to an ordinary day's bytes there. On 100 controllers it added 42%.
On real processes the outside check passed with a lease of 10 s. No bytes were counted there, and control quality under a pace was not measured.

## What is left

- A device that takes only a short timer is logged, and is not in `status`.
- A gateway with no work still checks in, at about 480 B/s.
- Seed 200000042 failed healthy devices safe for a while, and was not traced.
