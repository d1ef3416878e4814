# Making hedging cheap to start and to stop

**The problem.** At `88f3375` the fault search broke a promise in 25 seeds of 50,000. Slow links multiplied traffic by 5.4, two fault tests had been loosened to hide that,
and cutting off one area lapsed 25,009 inverters elsewhere. We logged every note of the failing seeds, and counted notes by kind.

**What the counts showed.** On harsh links, a start or a burst of deploys kept traffic at ten times normal for 5 to 10 s, which filled the poles' links. Most of it was to and from
standbys that nobody wanted any more. Each stayed awake for 1.85 s after a false alarm, called all its neighbours meanwhile, and so caused more false alarms.

## How long a standby should linger

A host is now told when it is no longer wanted, and frames go only to hosts that want them. Sixteen seeds that had failed were each played in four draws. Promise 1 was missed in 16 runs of 68 before
(with a seventeenth seed), and in none of 64 after. What remained was how long a part should stay awake once it has been told. These are single simulated runs on 100 controllers, with trial builds that were not committed:

| lingers for | fail-safe on `harsh`, inverter-s | on `harsh-poles-two-teams` | that one's median pole, kB/s |
| --- | --- | --- | --- |
| 1.85 s, and is not told (`88f3375`) | 6 | 579 | 7.9 |
| nothing | 161 | 159 | 5.2 |
| 300 ms | 41 | 56 | 5.6 |
| 600 ms | 20 | 283 | 5.5 |

The fail-safes are too noisy to choose by: later runs of `harsh` with half a second gave 132 to 285, where 456 is allowed. So the old lingering may have been better on harsh links at rest.
**The wrong guess was to sleep at once.** On links that hold packets back, a root's standby then woke six times in half a second, and called its fifty children each time. We kept 500 ms.

## Overload

A node used to know only that its own timers were late. A full link or a slow network looks like silence instead, and silence is answered with more packets.

| `links_that_are_too_slow…`, where 2.5 is allowed | times the usual packets |
| --- | --- |
| before | 5.4 |
| early sleep, and thrift on links whose measured round trip is long | 3.7 |
| thrift as soon as three datagrams in a row are 400 ms old, in place of that; a late call wakes no standby | 3.4 |
| and a thrifty edge keeps one frame on the way, and a repeat is skipped when silence is about to ask anyway | under 2.5 |

Waiting for the round trip to be measured was too slow, since the storm was over in 2 s. A fixed slow pace for thrifty edges, of 500 ms, lapsed leases in a test in which every controller is paused for a moment.

On real processes, half of a storm was not hedging at all. It was gateways checking in with their hosts after a start or a deploy, five times a second each. Check-ins and timeouts now stretch by the recent delay.
With 100 controllers held to two cores, a deploy was then in force in 1.2 s against 2.2 (one run each, side by side). A neighbour's first host also has 600 ms to get a new plan before its standbys are asked.

`a_crowded_parent_gets_fewer_frames…` was put back too. We first guessed that poles reported too often, and slowed them to every 250 ms. That hardly helped. The frames were acknowledgements of a burst of
news going down, so answers now draw on the smaller of the two budgets for news.

## Bugs that the search then found

Each round was 32,000 to 100,000 new seeds. [last-search.md](last-search.md) has the counts.

| what happened | the rule now |
| --- | --- |
| A parent believed a child's standby that it no longer answered, so nobody had an answer. The same readings look a few milliseconds fresher by one route, and that decided. | A parent weighs only hosts that it answers. A better host wins with a frame that is a little older, once the other is no longer asked. |
| A child changed hosts, and the answer to the new choice waited at a higher level until the next renewal. | A change of host counts as a move. |
| A gateway echoed the numbers of its host's last start, so the new start took its answers for delivered. | A new session makes an edge forget that host, whichever way it faces. |
| A host restarted in 28 ms. It replied, so nobody hedged, but it could not call gateways that had not yet called it. | The standby is asked as soon as a host is seen to restart. |
| A cut-off pole was also its parent's standby. It answered itself, and so never said that it was stuck. | A node's own reply does not count. |
| A waking standby gave a gateway up after one round trip. | Every neighbour gets three. |
| One slow round trip made a root's patience shrink at a stroke, and it dropped a gateway that it had not yet called. | Patience shrinks only with notice. |
| A few packets that were held back, or one repeated handshake, left a timeout at 350 ms. | The mean is kept near the least of the last twelve samples. A repeated handshake gives no sample. |
| After a restart, a session's index was by chance used again. The old peer's datagrams counted as forged, and it was never told to reconnect. | They are answered as strays are. The simulator's cipher had accepted them, and now does not. |
| A small slice was lost, and was waited for as long as a stream would be. | It is sent again after a second. |
| Two children in one area were cut off. The answer that gave up the first was only 215 ms fresher, and was not hurried down, so 30,406 inverters lapsed. | An answer that has given a child up is always hurried. |
| The last move of a burst was lost, and nothing followed it. | It is asked after in half a second. |

**Runs of lost packets** on harsh links caused the rest. The link model loses three packets in a row on average, so seventeen in a row happens. Only more packets help, so a gateway that has had no reply sends everything twice.

## An area that is cut off

`benches/suite/measure.py cut PROGRAM --area A --seed S`, on 1,000 simulated controllers. Under `two-teams`, no inverter outside the area failed safe or was curtailed in six runs: s1 with seeds 1 to 3, s16, s32 and s8.
Under `islanding` and `switched-zones` none was for s1 or s16, one commit earlier.

## What is left

- **A storm can still sustain itself** when one machine runs everything and is saturated. In a small copy of that, gateways went on asking all four hosts. The next thing to try is that a thrifty edge
  narrows its reach to any host that it hears.
- Each level of a busy tree can hold a frame for a tick on the way up and again on the way down. So eight hops do not fit in a lease, on any links. [costs.md](../docs/costs.md) says what is refused.
- This added rules to an edge that was meant to stay small: the turn that a better host is owed, the grace for a new plan, and the doubt after a move. Each came from a failing seed or test, and each is stated as a general rule in
  [failover.md](../crates/edge/protocol/README.md). But the model check covers only the basic rule of belief, and not the turn that is owed.
