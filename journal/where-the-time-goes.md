# Where the time goes

**The question.** With 1,000 controllers on 32 cores, what do the start, a deploy and a reaction wait for? And with twice Lakeshore's inverters, what is it that collapses?

**The method.** `benches/time-spent` plays one scenario on real processes, and reads the kernel's accounts of every process twice a second. Each figure is **one run** on a borrowed virtual machine with 32 AMD EPYC cores, which ran nothing else.
It has 1,000 controller processes, 38,000 inverters, and about 10,000 gateways inside the plant's processes. A phase ends for an inverter when it has its setpoint.

## At fa3d1e57

    benches/time-spent BINARY field-faults --seed 16101
    benches/time-spent BINARY calm --deploy 5 --seed 16102 --no-traces
    benches/time-spent BINARY field --inverters 76000 --seconds 10 --seed 16103 --no-traces

| | a reaction, in `field-faults` | the start of that run | a deploy to a calm grid | the start with 76,000 inverters |
| --- | --- | --- | --- | --- |
| **the limit** | 40 to 60 ms | about 1.7 s | about 0.9 s | about 2.5 s |
| saved | | 5.8 s | 0.7 s | 6.9 s |
| half | 51 ms | 8.0 s | 2.4 s | 16.5 s |
| 90% | 54 ms | 9.1 s | 3.3 s | 23.3 s |
| 99% | 60 ms; 65 if a host had failed | | | |
| **the last** | 134 ms, of 1,885 | 11.2 s | 3.7 s | 32.5 s |
| the long tail | 80 ms | 2.1 s | 0.4 s | 9.2 s |
| *until the 90%, cores:* | *(the whole run)* | | | *(the first 20 s)* |
| boards computing | 5.5 | 8.2 | 5.2 | 9.4 |
| gateways and physics computing | 8.8 | 9.8 | 9.4 | 12.9 |
| sending and waking: the kernel, and the relay | 5.7 | 6.2 | 5.5 | 6.3 |
| idle with a disk pending | 0.0 | 0.0 | 0.7 | 0.0 |
| idle | 13.1 | 6.3 | 9.3 | 1.9 |
| *a board's control thread:* running | 0.8% | 1.2% | 0.7% | 1.3% |
| waiting for a core | 0.8% | 12% | 5.4% | 21% |
| waiting for a packet or a timer | 98% | 87% | 94% | 77% |
| datagrams a second | 143,000 | 170,000 | 166,000 | 278,000 |
| fail-safe, inverter-seconds | 0.5 | | 0 | 157,462 |
| the plant's lag at p99 | 5 ms | | 86 ms: **void** | 347 ms: **void**, and promise 1 broke for 9 |

The cores do not add up to exactly 32, since the kernel counts them by sampling, and the sampler itself takes about half of one. A keeper's compiler is counted only when it exits, so the table has none of its time.

**How the limits were counted.** They are arithmetic, and not runs.

- A reaction is two hops of 20 to 30 ms.
- A deploy is the 0.7 s in which it is compiled and saved, five hops to the gateway and back to it, and two signatures to check at each gateway, which is 0.04 s of the machine.
- A start is that, and four handshakes for each gateway. At 0.6 ms of curve arithmetic each, 40,000 take 0.8 s of the machine.

**Why the last were last.**

- *A reaction* is at the limit up to p99. It waits for links, and nothing else. The 134 ms is as long as a lost packet and its repeat, but that episode was not traced.
- *A deploy* waits for others. [The areas begin in turn](areas-begin-in-turn.md), over 2 s, and the last 1% of inverters were on three hosts. Turns are needed because a deploy triples the traffic: 65,000 datagrams a second become 201,000.
- *A start* is busy. The machine had 0 or 1 cores idle in its first and fourth two seconds, and the keepers' election and compile shared those. The last 1% were on 20 hosts, led by two with over 50 inverters each. A feeder waits for its slowest gateway.
- *With 76,000* the machine was full from second 8 to second 34. Datagrams rose to 445,000 a second while leases lapsed.

## What that says to do

1. **Leave the reaction alone.**
2. **Change how a deploy is coordinated.** It is four times its limit, and most of that is waiting for a turn.
3. **Give gateways less to do.** They and the physics take 6.2 cores when calm, against 3.8 for the boards. That is 620 µs a second for each gateway. No function has over 4% of it.
   The dearest are those that every turn runs, whatever woke it: `Hosts::advance` and `Gateway::advance` at 4% each, allocation at 3%, and the two summaries of each sample, `Recent` and `InputTally`, at 5% together.
   Ten thousand gateways' memory cannot stay in a cache, so a turn probably costs what it touches. That is inferred, since the machine has no counters.
4. **[End the collapse](overload.md).**

**A wrong guess:** that huge pages for the boards would help, as they did the simulator. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` a calm grid's boards took 3.5 cores against 3.8, in one run of each. That is within chance.

## At 599c3f6a

**The question for a borrowed machine.** Declared time, several programs, the new proof of order and the savings of CPU have never run on 1,000 processes. Are the promises kept, is it as quick as 1dd232bf, and where does the time go now?

    benches/time-spent BINARY field-faults --seed 17404
    benches/time-spent BINARY calm --deploy 5 --seed 17405 --no-traces

The method and the limits are as above, and each figure is again **one run.** Neither run was void, and no promise was broken. The build lacks the rules that [end an overload](overload.md).

| | a reaction, in `field-faults` | the start of that run | a deploy to a calm grid |
| --- | --- | --- | --- |
| **the limit** | 40 to 60 ms | about 1.7 s | about 0.9 s |
| saved | | 4.3 s | 0.9 s |
| half | 51 ms | 7.6 s | 2.0 s |
| 90% | 55 ms | 8.5 s | 2.7 s |
| 99% | 66 ms, also if a host had failed | | |
| **the last** | 301 ms, of 1,920 | 9.8 s | 3.2 s |
| the long tail | 246 ms | 1.4 s | 0.5 s |
| *until the 90%, cores:* | *(the whole run)* | | |
| boards computing | 7.0 | 9.0 | 5.6 |
| gateways and physics computing | 8.8 | 10.5 | 8.0 |
| sending and waking: the kernel, and the relay | 4.4 | 4.6 | 4.1 |
| idle with a disk pending | 0.0 | 0.1 | 0.8 |
| idle | 12.3 | 5.8 | 11.5 |
| *a board's control thread:* running | 0.9% | 1.2% | 0.7% |
| waiting for a core | 0.9% | 12% | 1.4% |
| datagrams a second | 141,000 | 177,000 | 121,000 |
| fail-safe, inverter-seconds | 0.9 | | 0 |
| the plant's lag at p99 | 6 ms | | 11 ms |

**Why the last were last.** The slowest reaction was on a feeder whose host had failed, and was not traced. The last 1% of the start were on six hosts, two of which had over a hundred inverters each.
A deploy still waits for its area's turn, while a third of the machine is idle. It now sends a quarter fewer datagrams, and its run is no longer void.

**What got worse.** Boards compute 7.0 cores where they did 5.5, and p99 is 66 ms where it was 60. The machine was another, and the relay now adds up to 2 ms, so these are not like for like. The runs below agree that boards are dearer.

**What stands in the way** is that [a datagram costs 75 µs](less-for-each-turn.md), spread over hundreds of functions, and that [a start on a full machine](a-start-on-a-full-machine.md) feeds itself.

**Two void runs came first.** They were to begin three pairs of `field-faults` on seed 17401, but the machine's host was taking about a quarter of its busy time. 1dd232bf never came under control. 599c3f6a did, with no fail-safe, a p99 of 116 ms and a lag of 32 ms. The other pairs were not run.

## Against 1dd232bf, before the savings of CPU

These are of 800 controllers for 14 s on an idle machine, with the builds in turn, on the seeds 17301 to 17303. No run was void. ee3ebd87 is from before [racing twins](racing-twins.md) and [less for each turn](less-for-each-turn.md), which has later runs.

| | 1dd232bf | ee3ebd87 |
| --- | --- | --- |
| `field-faults`: healthy p99, ms | 57, 57, 57 | 60, 60, 59 |
| p99 of those hit by a failure | 94, 61, 62 | 114, 74, 65 |
| boards, cores | 6.6, 6.6, 6.6 | 7.4, 7.2, 7.3 |
| the busiest board, kB/s | 302, 310, 337 | 299, 296, 330 |
| fail-safe, inverter-seconds | 0, 0, 0 | 1.4, 0, 0 |
| `busy-faults`: healthy p99 | 95, 90, 83 | 177, 106, 111 |
| p99 of those hit by a failure | 73, 65, 76 | 146, 92, 106 |
| fail-safe | 0, 0.1, 0 | 1.9, 0, 0 |

The command line was timed too, once each, in CPU-seconds on a busy machine. On 110,700 inverters, `check` of five example programs took 1.5 to 12 s on 1dd232bf, and 1.8 to 13 s now. `explain` took 2.5 and 3.3, and `init` 13 and 11. On 1,230 inverters each took under 0.2 s.

## On six cores

With 300 controllers, seed 16104 and 24 s, both runs are void. `stops` had 101,434 inverter-seconds of fail-safe, and its deploy took 22 s. `changing-day` had 25,675. Boards waited for a core 30% of the time, and the cores stayed full for 20 s after the changes had ended.

## An earlier comparison

1dd232bf and f1081a54 took turns on `field-faults`, with 300 controllers and seed 15437. Eight of sixteen runs, marked *, were void for the plant's lag, so time and CPU were not resolved.

| | 1dd232bf | f1081a54 |
| --- | --- | --- |
| healthy p99, ms | 82, 79, 92* | 67, 117*, 110* |
| p99 of those hit by a failure | 107, 88, 111* | 86, 107*, 139* |
| fail-safe, inverter-seconds | none | 0, 0*, 1.5* |

Bytes were unchanged, and memory rose by 1 or 2%. All five deploys were void. One on f1081a54 broke `in_force` 7 times, with 2,044 inverter-seconds of fail-safe, while the plant lagged by 290 ms. Its record was not kept.

## Release 0.6.0, against 1dd232bf

These are of 1,000 controllers on an idle virtual machine, with the builds in turn. [The manual](../docs/performance.md#reaction-times) has the three pairs of 0d0f750b. Its host took time from it during the first two pairs, which made one run of each build void, and both of `busy-faults`.
So `busy-faults` has no valid run, and its one pair has the new build slower. [A million inverters](a-million-inverters.md#where-the-time-goes) has a table of its own.

| 0d0f750b, one run each | a reaction, in `field-faults` (seed 18303) | the start of that run | a deploy to a calm grid (seed 18313) |
| --- | --- | --- | --- |
| **the limit** | 40 to 60 ms | about 1.7 s | about 0.9 s |
| saved | | 4.2 s | 0.8 s |
| half | 51 ms | 6.6 s | 1.9 s |
| 90% | 54 ms | 7.5 s | 2.5 s |
| 99% | 57 ms, also if a host had failed | | |
| **the last** | 120 ms, of 2,466 | 8.9 s | 3.1 s |
| *until the 90%, cores:* | *(the whole run)* | | |
| boards computing | 5.4 | 9.1 | 5.2 |
| gateways and physics computing | 7.5 | 10.4 | 7.8 |
| sending and waking: the kernel, and the relay | 4.6 | 5.0 | 4.7 |
| idle with a disk pending | 0.0 | 0.1 | 0.7 |
| idle | 13.7 | 5.0 | 10.5 |

The boards take 7.7 cores with the kernel's share, against 8.1 for 1dd232bf on that seed, so they are no longer dearer. The last 1% of the start were on twelve hosts. A deploy still waits for its area's turn, and what stands in the way is as above.

Three earlier pairs, of b5bc20b6 on seeds 18101 to 18103, had no void run. They showed [a slower failover](bugs/standbys-withheld-news-after-an-echo.md), which is cured.

| | 1dd232bf | b5bc20b6 |
| --- | --- | --- |
| healthy p99, ms | 61, 60, 58 | 61, 61, 60 |
| p99 of those that lost a host | 61, 93, 61 | 87, 101, 247 |
| boards, cores | 8.3, 8.7, 8.2 | 8.4, 7.9, 7.9 |
