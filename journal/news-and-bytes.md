# Who is told news, and what twins cost

**The problem.** With four [twins](mirrors.md) for every part, everything could happen four or sixteen times. `two-teams` reacted five times as slowly as on the old edge, a parent of 37 poles got 6.1 frames a second
from each, and links that were too slow tripled the traffic.

**The outcome.** Those three are mended. **The bytes between controllers are not:** they are about seven times the old edge's under `two-teams`, and both designs that were built to cut them lost.

All figures are simulated, on 80 controllers with seed 9101, for 16 s, and are single runs unless stated. A worst case is of 41 episodes, so one lost packet can move it by 100 ms.

## News is judged by the receiver's bands

An answer has one count of news, so under a grid-wide cap every feeder's news was news to everyone. The rule is now that **a mirror carries all that the first host has heard**: each child's bands, the parent's bands,
which of the parent's hosts has echoed it, and the parent's answer if readings stop at this part. Every twin can then judge news as the first host does. The bands and the answer were reviewed as new fields, and accepted.

- An answer that leaves a child's firm band is told at once. One that leaves only its calm band is told with a spare token, since a step in a value may be all that a gateway sees of a threshold that was crossed above it.
  The earlier trial would have lost those.
- A twin passes news up only if it leaves the parent's firm band.
- Each of a child's idle twins is told by one host, which is its own board if possible. That is at most 7 packets on an edge, and was 16.

| median and worst, ms; the busiest board's kB/s between controllers, and on all links | gateways at their poles | in the field |
| --- | --- | --- |
| the old edge, `two-teams` | 46, 55; 54, 213 | 96, 104; 64, 314 |
| twins, `one-team` | 0, 3; 42, 49 | 50, 55; 35, 62 |
| twins, `two-teams` | 114, 225; 165, 198 | 85, 450; 123, 215 |
| judged by bands, which are in every mirror | 0, 28; 163, 218 | 51, 72; 161, 236 |
| with bands mirrored only when they change, and the next two sections | 0, 3; 141, 195 | 49, 79; 135, 215 |

The time of 0 ms is the testbed's: there a gateway reaches every controller with no delay. On 300 real controllers the p99 was then 51, 64 and 50 ms, against the old edge's 59, 65 and 58.

**A wrong guess** was that the filter alone would do. An idle twin had held the parent's answer only because it was told everyone's news. Without that it could not have told its own feeder's.

## News that was not news

`news_is_as_quick_just_after_a_host_has_failed` failed on 3 draws of 16, by up to 0.67 s. A host that took over had no bands from its parent, and dealt its gateways bands with no threshold in them. For half a second a crossing
was then only a move. The host now goes on with the mirrored bands, but that alone left the failures at 3 of 16. They fell to none once a part's news also counted as news at its parent, though no gateway had counted it.
A later build failed one draw of 8 in another way, with fail-safes a second after a host was cut off. That was not traced.

## A crowded parent

The test allows 4.7 frames a second from each child. Draws differ by over 1, mostly by what is left of the start, so steps of under 0.3 may be luck. Each row adds to the last.

| change | mean, and draws |
| --- | --- |
| news by bands, on the edge as it then was | 5.3, of 4 |
| A twin that was only asked for an echo passes no moves on. A part is reminded of awaited readings, and not called. | 5.1, of 4 |
| A called twin stops once a mirror shows that the caller echoes a better one. | 4.8, of 4 |
| A twin stops serving a child whose later frame comes from a better one. | 4.6, of 8 |
| Moves are followed up, which was needed for a host that dies. | 5.6, of 4 |
| A twin that only passes news on claims no host. | 5.0, of 8 |
| A twin on one of the parent's boards is told by that board. | 4.8, of 8 |
| An aggregator that falls out of use does not count itself as called. | 4.6, of 8 |
| Twins learn when a child has grown calm, and so do not all call it. | **4.3**, of 8 |

Later fixes for timers send more frames while younger readings are awaited, as they are just after a start: 11 a second from each child. The mean is now 4.6, and **only 7 draws of 12 pass.**

## Storms

On links with a round trip of 1 s, traffic was 3.1 times the usual, where 2.5 is allowed.

| change | packets, against about 4,000 |
| --- | --- |
| before | 12,600 |
| A child with no lease left to save asks twice a second. | 12,900 |
| Tries are spaced by three times the excess, no copies go, and mirrors wait if even the nearest twin is slow. | 9,900 |
| From 800 ms, one note is in flight. | **8,700** |
| Each try goes to one more host, and not to all. Not kept. | 8,800 |

The first gained nothing here, since a part with no parent still answers its gateways. It is for a child whose hosts are all dead, which now sends 8 packets a second, as on the old edge.

The new test of the ceiling showed that `explain` had been wrong. It allowed nothing for check-ins, and nothing bounded mirrors, so a pole passed its ceiling by 39%. Mirrors now have a budget. The ceiling allows 3 kB/s for upkeep,
and as many mirrored frames as a child can send. It does not cover plans or the keepers' own traffic, so the test leaves the keepers' boards out.

**A calm grid's surge still peaks at 13 times its usual packets,** against a target of 4. A calm gateway has 2.3 packets a second, and one try at every host with its echoes is 8. So no design that tries every host within a lease can meet that.

## Mirrors: three designs

| a gateway, B/s; MB between controllers; thousands of packets; worst, ms | `calm` | `field` | `cellular` | `two-teams` in the field |
| --- | --- | --- | --- | --- |
| **one host, and mirrors to three twins** | 237; 4.7; 83 | 735; 9.8; 220; 59 | 680; 9.5; 204; 149 | 1,024; 18.0; 339; 79 |
| always two hosts, and no frame mirrored | 563; 0.5; 138 | 1,493; 1.1; 352; 58 | 1,552; 0.8; 343; 207 | 3,796; 17.1; 1,081; 60 |
| every move to one twin, and two a second to the rest | not run | 722; 6.8; 198; 56 | 667; 6.6; 174; 143 | 1,010; 14.5; 319; 59 |

**Two hosts** ("Try sending every frame to two hosts, and mirroring none") spares the controllers' links, and doubles what a gateway pays, which is the link that is metered. Two tellers are also too few at 3% loss.
With first hosts failing its worst was 59 ms, as good as mirrors. It is a trial of three lines, which kept the other two hosts for emergencies. Why it costs so much under `two-teams` was not traced.

**Fewer moves for later twins** ("Mirror every move only to the next twin") saves a quarter of the bytes and a tenth of the packets. But `a_reserve_serves_a_site_alone_with_no_failsafe` failed on 7 or 8 draws of 8, where it then failed on 4.
Two tests of storms failed too, since their limits are multiples of the usual traffic. With only two tellers, `two-teams` had a worst of over 150 ms in three runs of four, so its last column has three.
It is the first thing to try again, once a third host that serves alone has more slack.

Of the smaller things in "Try four ways to spare a busy part's bytes", none gained 5% at the busiest board by itself: no new calm band for a value that keeps leaving it, no moves from twins to a busy child,
batches of 180 ms for 100, and skipping frames within each batch. Mirroring a calm frame once, and not twice, saved 29% on `cellular` and 6% on `two-teams`. Its cost in failures was not measured, so it is not in.

## Rooflines

| | now | floor | what lies between |
| --- | --- | --- | --- |
| a calm gateway, B/s | 237 | 146: one frame of 75 bytes and one answer of 83 in each beat | Check-ins take 44. Extra answers take 30, nearly all on large feeders, where one lost frame splits the wave. |
| a gateway that is busy throughout | about 1,000 | 790: five of each a second | Bands, news from twins, and a sixth answer. `busy` is calm for much of its run, and gave 510 to 770. |
| mirrors of a busy gateway | about 620 | 150: ten bytes of values, five times, to three twins | A frame takes about 35 bytes, of which 8 name its maker's start. |

A later count of a calm gateway's messages, on 100 controllers with seed 7, found 249 B/s in all. With seed 8421 and 300 it was 232. Nothing has been changed for it.

| message | a second | bytes, beside 52 of headers | B/s |
| --- | --- | --- | --- |
| frames on the beat | 1.09 | 24 | 83 |
| answers, of which two in three have 6 bytes of terms | 1.25 | 32 | 105 |
| check-ins and receipts, with five controllers. Most have a longer header too. | 0.58 | 21 | 42 or more |
| tries, calls and replies | 0.10 | 29 | 8 |

The two largest feeders have a beat of about 760 ms, and the rest 1,080. An extra answer is often one that is sent 50 ms before the wave is complete. To wait for that might save 13 B/s, to send terms in every fourth answer 4,
and to make three check-ins of four with a host one-way 23. Those are estimates, and the first and last would cost a failover some slack.
