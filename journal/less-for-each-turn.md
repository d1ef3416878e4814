# Less for each turn

**The problem.** One machine with 32 cores is to hold 120,000 inverters, and [76,000 collapsed](where-the-time-goes.md). Gateways and physics cost more than the boards. A thousand calm controllers are to take 1.8 cores, and the simulator half its time.
Meanwhile no simulated run might change by a packet, since any change gives each fault test another draw.

**The outcome.** All three targets are missed. The changes below take perhaps a quarter off a real plant, but that only wins back what this round's features had added since 1dd232bf. The simulator is about 15% quicker, by adding up two changes.
A machine held 53,000 inverters in one run of three, and in none before. What is left is spread over hundreds of functions, and the rest of the way needs fewer packets.

## Old against new

    benches/time-spent BINARY calm --controllers 800 --seconds 4 --no-traces --seed S
    benches/time-spent BINARY field --controllers 800 --seconds 10 --no-traces --seed S --inverters 53000
    benches/time-spent BINARY field --controllers 800 --seconds 10 --no-traces --seed S --inverters 68000 --start-over 20

The builds took turns on a virtual machine with 32 AMD EPYC cores, with seeds 17101 to 17103. They differ by the whole round's work, and not only by this entry's. Runs marked * are void for the plant's lag. None broke a promise.
The machine's host was busy: its cores waited for 11, 10 and 84 s in the old build's turns, and for 3, 495 and 91 s in the new one's, which were twice as long.

| 800 controllers | target | 1dd232bf | d7d2dd24 |
| --- | --- | --- | --- |
| *calm, 30,400 inverters:* boards' cores | 1.4, for 800 | 2.8, 2.9, 3.0 | **3.0, 3.4, 3.2** |
| the plant's | | 3.9, 3.8, 4.7 | 3.9, 4.4, 4.3 |
| the relay's | | 0.8, 0.8, 0.9 | 0.6, 0.7, 0.6 |
| the start, s | | 8.0, 8.5, 11.4 | 7.4, 11.4, 9.8 |
| *`field`, 53,000:* p99, ms | 70 | 1,306*, 1,181*, 1,312* | 66, 1,054*, 128* |
| fail-safe, inverter-seconds | 0 | 42,496*, 50,354*, 165,414* | 0, 5,717*, 0* |
| the plant's lag at p99, ms | 20 | 277, 253, 2,085 | 6, 289, 36 |
| the start, s | | 15.4, 14.7, 18.5 | 12.0, 17.0, 17.4 |
| *`field`, 68,000, **switched on over 20 s**:* p99, ms | 70 | not run | 182*, 1,231*, 959* |
| fail-safe, inverter-seconds | 0 | | 0*, 52,104*, 4,176* |

So boards are a tenth dearer than they were, and that was not traced. At 53,000 the machine had 7 to 14 cores idle on average, so it is the bursts that decide. We did not find out which change made the difference there.

## Showing that nothing has changed

A simulated record now has a digest of every packet, with its time. `scripts/digests` prints that, with the rest of the record and the number of cases checked, for seeds of every kind. It does notice small things: leaving out the turns in which a gateway has nothing due
changed 13 of 15 digests, though no packet of a calm grid. It cannot see the history's summaries, which no simulated historian collects. Those have only their own tests.

The first batch below left 90 seeds as they were, in release builds, and the second 15.

## The roofline

| | | |
| --- | --- | --- |
| datagrams that `field` needs for each inverter | 3.8 a second | 143,000 for 38,000, in `field-faults` |
| so for 120,000 | 450,000 a second | |
| what 32 cores have for each of those | 71 µs | with none to spare for a burst |
| what a datagram costs on a full machine | 75 µs | 32 cores, and 430,000 a second |
| of that: the plant; boards; the kernel and relay | 34; 23; 15 µs | |
| the kernel alone, which is the limit | 15 µs | |

That cost was measured in a collapse, where wake-ups are shared and most datagrams need no computing. So it flatters. `field` also comes in bursts, and a machine that is full for two seconds [does not recover](overload.md).
To hold 120,000, a datagram would have to cost about 35 µs, or there would have to be half as many.

A calm gateway takes some 13 turns a second: five for samples, about three for answers and frames, and five for a timer that a sample has since put off. Half of a turn is waiting for memory. In the simulator, everything
together cost 337 µs for each gateway's second with 11 gateways, and 650 with 1,500. The gateway's own crate took 43 and 125.

## What each change gained

*Simulated* figures are CPU-seconds of `calm` on 150 controllers, from builds that ran side by side on a busy machine. They vary by about 3%. *Real* ones are cores, with 800 controllers, 60,000 inverters and `calm`, on an idle machine. Each is **one run**.

| change | gain | |
| --- | --- | --- |
| **A turn touches less.** Samples and outputs are tallied in runs. Hosts with nothing to settle, and copies that are up to date, are passed over. | simulated 29.5 to 26.8 | Not split further. In profiles of the plant, the tally of samples fell from 4% to 1%, and that of outputs from 2.6% to 1.3%. |
| **A real plant wakes no gateway for a timer that has moved.** | simulated 35 to 32, when tried there | A daemon never did. The simulator still does, or its seeds would play differently. |
| Those two together | real plant 10.3 to 7.4 | The old build was still recovering from its start, with 147,000 datagrams a second against 120,000. So the gain is less. |
| **A busy relay gathers packets for a millisecond.** | real relay 2.0 to 0.9 | The same flaw. A packet between boards is up to 2 ms later. |
| **A plant with over 400 gateways sleeps from tick to tick,** and wakes no sender for a few datagrams. | real plant 7.4 + 1.4 in the kernel, to 6.7 + 1.1 | Its links are up to 1 ms slower each way. That run had no senders at all. |
| **Fewer instructions** in bands, in encoding frames, and in a root's rhythm. | 4,286 to 4,028 million, in `field` on 10 controllers | Counted by Callgrind. |
| The tests' profile: opt-level 3 for 13 crates | six seeds, 18.2 to 16.0 | |
| That, with no debug assertions in our crates | 14.3 | |

Two causes are worth remembering. `==` on an `Arc<str>` or an `Arc<[T]>` reads the contents even when both are one pointer. And `SmallVec::extend` of one byte, which is how Postcard fills one, was 5% of all instructions.

## What failed

**An arena for each gateway, fetched whole before its turn** ([the patch](arenas.patch)). [An earlier entry](simulator-at-scale.md) guessed that this would cost what it saves, and that was nearly right. An arena comes to 110 kB, of which some 60 are in use.

| | simulated | real plant |
| --- | --- | --- |
| no arenas | 29.4 | 7.4 |
| arenas | 28.8 | |
| arenas, fetched | 27.9, of which 5.0 is fetching | 5.7 |

On the real machine, whose cache is smaller, it gained up to a quarter. But only the run without arenas was being profiled. With 120,000 inverters the machine collapsed all the same, also when only the blocks in use were fetched.
It would put an allocator of our own, all unsafe code, under the binary that substations run, and nearly double a gateway's memory. So it is left out.

**Fetching only the large pieces** ([the patch](prefetch.patch)): the gateway itself, its sensors, ports, leaves and hosts. On 400 simulated controllers five runs took 40.8 to 44.7, against 41.4 to 47.6 without. That is about 4%, and within chance.

**Switching the gateways on slowly** is the scenario's `start_over_s`. It makes a lighter start, and cures nothing. We had guessed from calm runs that only the start stood in the way, since 60,000 calm inverters take 15 cores. That was wrong.

| `field`, 800 controllers, one run each | the start | then |
| --- | --- | --- |
| 90,000, all at once | under half came under control | collapsed |
| 90,000, over 24 s | all, after 39 s | collapsed |
| 120,000, over 45 s | half after 25 s, and never 90% | collapsed |

A gateway's start costs some 150 datagrams and 20 ms of the machine, going by the first of those seconds. Curve arithmetic was about a fifth of the machine in a start that was all at once.

## Not built

- **Cheaper handshakes.** A caller derives its two public keys twice, and everyone its static one each time. That is a tenth of a handshake, by arithmetic, and 2% of a start.
- **Sleeping through mirrors.** It gained a tenth of a board's CPU when it was tried, but real boards would then differ from simulated ones just where failover is decided.
- **Less memory.** A gateway's 60 kB have no large part. The samples of the last few seconds are a sixth, and ten frames of 600 bytes a tenth.
- **Bands only when they are needed.** They are a fifth of a busy gateway's instructions, since each sample and each answer has them worked out again. Any saving would change what is sent.
