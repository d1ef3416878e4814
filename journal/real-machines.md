# Lakeshore on real machines

**Question.** Do the times and the promises hold when the controllers are on different machines, with real packets, delay,
loss and power cuts?

## The set-up

41 virtual machines (AMD EPYC, 4 GiB a core), joined by tunnels with an MTU of 1,500. 16 of 4 cores had the plant. 25 of 3
cores had 40 controllers each, so one machine is 4% of them. The five keepers fell on four machines. There was no relay.

Between controllers' machines the network added a round trip of 40 to 60 ms and lost 1% each way. Separate UDP pings
measured 46, 53 and 58 ms (p1, p50, p99) and 2% lost there and back. Device links crossed the network with nothing added.
Controllers on one machine had no delay between them, but a feeder's were nearly always on different ones.

    poletop generate lakeshore --seed 7 --out grid
    python3 benches/scenarios --grid grid --seed 7 --out . healthy
    python3 benches/scenarios --grid grid --seed 7 --out . --seconds 120 saves
    # on each machine I, and again after its power is cut:
    poletop run saves.toml --machine I --of ADDRESSES --plants 16 --no-relay --start TIME --authority authority.key \
        --work /dev/shm/run --disks DISK --record recordI
    # on one, once partitions have been added to faults.csv:
    poletop merge record* --report report.json

A *power cut* killed a machine's programs, dropped their unsynced writes, and lasted 5 s. The machine still reset
connections. A *silent* one began with a partition from everything, so that nothing answered. `saves` sends two facts a
second and each takes about 0.3 s, so the keepers were often in mid-save; the cuts were not timed to one.

## Every run, in order

Reactions are in ms: p50 / p99 / max. The plant's lag was at most 1.6 ms at p99. All used seed 7.

| run | commit | scenario and faults | healthy | fault-hit (episodes) | fail-safe, inverter-s | promises |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4197c68 | `healthy` | 55 / 61 / 102 | | 0 | kept |
| 2 | 4197c68 | `saves`, 8 power cuts of keepers' machines | 55 / 62 / 1,069 | 56 / 320 / 445 (444) | 57 | kept |
| 3 | d1d6b1a | `saves`, 6 silent ones | 55 / 62 / 123 | 56 / 389 / 486 (403) | 0 | kept |
| 4 | d1d6b1a | `healthy`, three machines in turn cut off from other controllers for 8 s, the last one way | 56 / 62 / 907 | 57 / 456 / 672 (219) | 8,484 | **void**: 386 convergence |
| 5 | d1d6b1a | `saves`, clocks, 2 power cuts | 56 / 64 / 130 | 58 / 418 / 477 (110) | 7,201 | kept |
| 6 | d1d6b1a | `healthy` | 56 / 61 / 496 | | 78 | kept |
| 7 | d1d6b1a | `healthy` | 56 / 63 / 129 | | 0 | kept |
| 8 | d1d6b1a | `saves`, split in half for 10 s, later every controller's power cut | 56 / 62 / 358 | 138 of 1,351 unanswered | 224,692 | **void**: 2,142 phantom |
| 9 | 4148f6c | as 8 | 56 / 63 / 914 | 116 of 1,003 unanswered | 169,210 | kept |
| 10 | 4148f6c | as 4 | 56 / 61 / 90 | 55 / 411 / 445 (221) | 2,030 | kept |
| 11 | 4148f6c | `saves`, 4 power cuts and 4 silent ones | 56 / 64 / 442 | 56 / 223 / 347 (484) | 0 | kept |
| 12 | 72a6349 | as 4, and one link left dead | 57 / 63 / 78 | 56 / 205 / 257 (220) | 2,066 | kept |
| 13 | 72a6349 | as 5 | 57 / 72 / 137 | 58 / 114 / 242 (114) | 0 | **void**: 137,619 mixed revision; saves fell behind |
| 14 | d2f5fb8 | as 12 | 57 / 63 / 104 | 56 / 262 / 469 (221) | 0 | kept |
| 15 | d2f5fb8 | `saves` for 20 s, no fault | 57 / 66 / 121 | | 0 | kept, but saves fell behind, and left no lull for convergence |

- Episodes were not timed to meet these faults, so most fault-hit ones began after the takeover. Read their max, not their
  median.
- *Clocks:* the controllers' machines were stepped by -10, -5, 0, +5 and +10 minutes, and later to the opposite. Two then
  lost power and came back with the wrong time.
- Up to run 11, every `saves` run saved all 240 requests and lost none. The median took 0.2 to 0.5 s. The slowest took 3.6 to 6.9 s
  through single cuts, and 9.7 s in run 9.
- In run 9 no episode went unanswered while the network was split in half; in run 8, 18 did. With all power cut, all 38,000
  inverters lapsed by themselves. When it returned, all but 53 had a computed setpoint within 1 s, and those within 2.5 s.
- `phantom` ran the reference on a sample: about 45% of the cases in `healthy`, and 23% in `saves`. Convergence was checked
  in the closing freeze. With no relay, bytes were not counted.

## What went wrong

**One dead link put a whole feeder in fail-safe (runs 4 and 5).** When run 4's last partition was lifted, one direction
between two machines stayed dead until 47 s into run 5. Pings showed it. Just one feeder spanned those two, and its 386
inverters were the violations. The promise assumes that all are reachable, so the check did not know enough. But the flaw
was ours too: the pole had standbys that could reach the head, and its heartbeats kept them from looking. No scenario can
cut a single pair, so no search had found it. Now a holder says when it is stranded (c3886e6). In run 12 the same link was
left dead on purpose, and kept out of `faults.csv`: the standby kept the site, and that feeder never fell back.

**A stranded standby took a site from a sound holder (runs 10 and 12).** The largest feeder's head and two of its poles were
on one machine, and were cut off together. A pole elsewhere was out of touch for the moment, since its head had gone. Its
standby, on the cut-off machine, got an answer from the old head, judged itself the better, and took the site for 3.5 s. All
800 inverters fell back for 2.5 s. Run 4 escaped it. d2f5fb8 leaves a site to a holder that is only
waiting for its neighbour's takeover. In run 14, with the same faults, nothing fell back.

**The keepers fell behind two saves a second (runs 13 and 15). This is not solved.** They managed about 1.3, from the
start and with no fault. In run 13 their queue filled, and 143 of 239 facts got no answer in 30 s. In run 15 the median took
5.3 s. Control was not disturbed. The leader shared 3 cores with another keeper and 38 more controllers, and the machines
had grown busier since the first runs: the median controller's CPU went from 0.39% to 0.53%. Whether that is the cause, or a
change between 4148f6c and 72a6349, I did not find out. Two a second was always near the limit here.

**`merge` then blamed revisions that had been saved (run 13).** The other machines left while the first was still waiting for
its answers, so it got no history, and knew only of the answered revisions. `merge` took another machine's history, and the
check called the rest "never saved". But those histories had all of 1 to 156, the highest that any device got. Now
only the first machine's history is used. Merged again, run 13 has no violation, but convergence and lost saves are
unchecked, so it stays void. The other machines still leave too soon when requests outlast the run.

**Run 8 was spoiled by run 7.** One machine of run 7 was still asking for the keepers' history when I began run 8. Its old
controllers, with valid certificates, claimed devices of the new plant, and traced that in the old folder. The 2,142
setpoints that "their writer never traced" are exactly those that they wrote in second 2; earlier ones were excused by the
kill that I had entered at second 0. The check was right. Wait until every machine's command has ended.

**The network stalls.** About once a minute, some links of one machine carried nothing for 0.5 to 1.1 s. That explains the
healthy maxima, the one episode over 1 s, and the small fail-safes, since a reading is missing after 1 s. I first suspected
hand-backs. But each time the slow feeders shared one plant or controller machine, the plant's own lag never passed 7 ms, and
from run 6 on, when pings covered every pair, they stopped at the same moments. For runs 2, 4 and 5 that is inference.

## Against Central

The same machines, grid and episodes. The centre and `nats-server` had a 42nd machine of 8 cores, behind the same delay and
loss, so here its TCP packets really were dropped. `healthy.toml` had its `[links]` removed, so that the proxy added nothing.

    poletop-peers central healthy.toml --machine I --of ADDRESSES --plants 16 --centre-apart --start TIME \
        --authority authority.key --work /dev/shm/run --record recordI

| three runs each | Poletop (1, 6, 7) | Central (d1d6b1a), run before 6, before 7, and after 11 |
| --- | --- | --- |
| p50, ms | 55, 56, 56 | 57, 58, 58 |
| p99 | 61, 61, 63 | 255, 241, 268 |
| max | 102, 496, 129 | 627, 544, 508 |
| largest feeder, p50 of 8 | 60, 60, 59 | 127, 116, 113 |
| busiest node, frames or segments in a second | 358 | 5,130 |
| busiest node, % of a core | 2.5 to 4.5 | 126 to 145 |

Both take two hops, so the medians agree. The tail is where they differ: a lost segment holds up a forwarder's TCP stream
until it is sent again, and a feeder waits for its slowest forwarder. Central's setpoints matched the reference in each
closing freeze. It leaves no traces, so nothing else of theirs was compared. Its centre moved 3.1 MB/s by the proxy's count,
which leaves out what was sent again.

## Again, with stand-ins

Commit `4e70d92`, seed 902, the same 41 machines and links, and a 42nd for Central's centre. Every run that was made is here. None was void, and no promise was broken.

| run | healthy: p50 / p99 / max, ms | fault-hit (episodes) | fail-safe, inverter-s |
| --- | --- | --- | --- |
| `healthy`, 1,040 episodes, three times | 5 / 64 / 69; 8 / 65 / 79; 7 / 65 / 73 | | 0 |
| Central, after each of those | 60 / 274 / 541; 62 / 276 / 401; 64 / 268 / 596 | | 0 |
| `healthy`: one machine cut off for 5 s, then the controllers' machines split 12 to 13 for 6 s | 5 / 63 / 67 | 26 / 385 / 514 (377) | 157 |
| `saves`: each keeper's machine in turn loses power for 5 s, one silently; before the last two, clocks step by up to 10 minutes | 8 / 66 / 127 | 31 / 208 / 297 (238) | 0 |

- All 199 facts of the last run were saved, the slowest in 2.0 s, and none was lost. So the keepers now keep up with two a second. Its last power cut came too late
  to leave a lull, so **convergence was not checked** in it.
- We kept no log of which inverters failed safe in the partitions. With four hosts on random sides, about one site in eight has all of them on one.
- The busiest node took 6% of a core, and Central's 195 to 199%.

Two schedules of the independent checks had missed the deadline on one machine, which a deploy to 1,000 controllers fills for a second. We played both on the 16 machines of the plant, with whole areas on each
and the relay's links. Their own judges found nothing broken: the slowest reaction took 494 ms in the fourth's `changes`, and 540 in the third's `rollout:full:1004`.

## Power cuts, with a lull

Commit `ca20edf`, seed 972, the same machines and links; one run of `saves --seconds 80`. Each keeper's machine in turn lost power for 4 s. Before the last three, the controllers' clocks stepped by up to 10 minutes.
Then one machine was cut off from the other controllers for 5 s.

Healthy reactions took 3 / 62 / 118 ms (4,895), and fault-hit ones 30 / 222 / 507 (305). There was no fail-safe. All 159 facts were saved, the slowest in 3.7 s. No promise was broken in 38,000 cases of convergence,
4.0 million writes and 7.0 million cuts.

## Twins, with power cuts and slow disks

**Question.** On one machine a killed process keeps its page cache, every sync is quick, and all packets cross one relay. Twins, activation and overrides all rest on what is synced and on what is overheard.
Do the promises hold when a machine's unsynced writes are dropped, when a keeper's sync takes half a second, and when real packets are lost? And a deploy to every gateway at once fills all 32 cores, so that run is void.
Is a stop amid one quick when the boards have cores of their own?

Five machines for controllers are the fewest that put each keeper and each of a site's four hosts on its own. Two more have the plant.
**That has not been run.**
