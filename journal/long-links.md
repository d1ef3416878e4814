# A long link is not a full one

**The problem.** On `bad-day`, with 300 real controllers and seed 8421, 95.5% of offered episodes were answered within 1 s, by inverters. The target is 99%.

**The outcome.** In simulation it is now 98.2 to 100%, so **the target is met on one seed of three.** The time in fail-safe is a thirtieth of what it was, or less. A gateway pays about 10% more bytes over such a day.

All figures are simulated, with no traces, and each is a single run.

## Which episodes were missed

The simulator gave 95.6% for that seed. All 18 misses came in the congestion, or within 3 s of its end. The storm, the fire and the blackout cost none. Each had *never begun*: some inverter was not at its rating when the episode was offered.
A lapse of 100 ms is enough for that. The program reads the fail-safe back, and climbs from it in steps of one round trip, which takes some 4 s.

Congestion makes a cellular round trip 530 ms, and a weak gateway's 700. Most lapses began three seconds or more into it, once that had been measured. The edge took any round trip over 400 ms for a queue.
It then spaced its notes, tried a third as often, and repeated nothing, just when a lease had least to spare.

## The rules

- **A link may be full only from one and a half times its own length,** between 400 and 800 ms. The link's clock already learned that length, from round trips that stay level for a second. The window of packets in flight grows with it, from 6 to 22.
- **A child is given up soon enough for the slowest sibling to hear of it,** if it is silent. The limit had suited the median gateway. A slow gateway also counts its answer as late a tick before the lease ends: it could be 2.1 s, so it refused the only answers there were.
- **A slow gateway's copies go one by one, 40 ms apart,** and to a fourth host from a round trip of 600 ms. A radio loses together all that it is given at once. News still goes to every host at once.

No field or duration is new. The timer for copies is, and a second engineer looked at all three rules and had no objection.

## What each gains

The congestion alone: 100 controllers, seed 7, and 24 s of an ordinary day with 15 s of it. A *spell* is one gateway's fall into fail-safe. One feeder is 15% of these offers, so their share says little, and spells come in clusters.

| change | time in fail-safe, % | spells | a gateway, B/s |
| --- | --- | --- | --- |
| before | 0.247 | 544 | 1,584 |
| A link is full only beyond its own length. Each row below has this. | 0.015 | 82 | 1,909 |
| with a window of up to 12 | 0.018 | 84 | 2,012 |
| with the limit for the slowest | 0.015 | 53 | 2,020 |
| with answers that are late 300 ms before their end | 0.011 | 36 | 1,900 |
| with those three, a window of 17, and a mean that jumps to the link's length | 0.012 | 34 | 2,104 |
| the same, and a fourth host | 0.010 | 34 | 2,151 |
| **the rules above, with copies one by one** | **0.001** | 11 | 2,126 |
| those, without the fourth host | 0.002 | 11 | 2,100 |
| those, without the limit for the slowest | 0.001 | 7 | 2,014 |

The last two rows show no gain beyond luck. Both were kept for the arithmetic: three copies of four frames are all lost about once in 300 s at a weak gateway, and four copies once in 1,200. They are the first to try removing, on more seeds.

| the whole day: offered episodes within 1 s, by inverters; time in fail-safe, % | before | the link's own length alone | all the rules |
| --- | --- | --- | --- |
| 300 controllers, seed 8421 | 95.6; 0.065 | 98.9; 0.003 | 98.9; 0.002 |
| 150, seed 11 | 94.6; 0.060 | 94.5; 0.004 | 98.2; 0.000 |
| 150, seed 12 | 93.6; 0.070 | 94.5; 0.007 | 100; 0.000 |

## What failed

| tried, on the congestion alone | time in fail-safe, % |
| --- | --- |
| No spacing below 800 ms, whatever the link's length | 0.023 |
| No host ranks lower for being slower | 0.023 |
| Every answer on a slow link goes three times, with no budget. Answers were never scarce: a weak gateway was sent up to 40 a second, and sent about 10. | 0.023 |
| In a slow scope no child is given up before its lease ends | 0.618 |

**A wrong guess** was that more hosts meant more tries. With four copies sent together the whole day gave 96.9%, which is worse than the link's own length alone. Weak gateways were given up more often than the count of their packets could explain, and that led to the radio.

A queue that stays at its cap is level too, and could pass for a long link. One harsh field whose poles had such queues went from 25% of the time in fail-safe to 6% with the link's own length alone. It was not run with all the rules.

## What is left

Three episodes were missed in the three days, and two are on feeders of about 800 inverters, each 1 to 2% of its day. In each, some gateways had just lapsed for 70 to 350 ms.
Most lapses come to several gateways at once, so we suspect a stalling sibling: its frame ages every answer until it has been silent for 500 ms, and a link of 700 ms has less than that to spare.
