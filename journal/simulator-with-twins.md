# The simulator's cost, with twins

**The problem.** A second of Lakeshore should take 2 CPU-seconds and 0.8 GB. [The last attempt](simulator-at-scale.md) ended at 6.2 and 2 GB, with the old edge.
The fault search runs the same code, and 100,000 seeds take hours.

**The outcome.** **Both aims are still missed.** A calm second takes about 4 CPU-seconds, or 4.5 with the checks, and the run takes 1.9 GB. That is on another processor, an Intel Xeon,
so it cannot be set against the 6.2. Two changes to the rig saved 50 MB, and no time that we could measure. The gateway and the controller were profiled and left alone, because they still had wrong answers to mend.

Every figure here is one run on cores that other work shared. Unless it says otherwise, the build is an incremental release build with no LTO, which is not what is shipped.

## What each change gained

    poletop generate lakeshore --controllers 2400 --inverters 38000 --seed 511 --out g
    python3 benches/scenarios --grid g --seed 511 --out s --seconds 20 calm

That is 33 simulated seconds with the start. A small program timed `poletop_sim::simulate` alone, and hashed its record. Each pair ran side by side, and gave the same record.

| change | CPU-seconds for each second | MB |
| --- | --- | --- |
| `d2a49038` | 4.17 | 1,981 |
| both changes to the rig, below | 4.14 | 1,931 |
| *a second pair:* `d2a49038` | 4.01 | 1,984 |
| a build that is guided by a profile | **3.06** | 1,989 |

**Nothing large is copied.** Each turn moved a whole controller out of its board and back, which was 0.6% of the profile, and each gateway's file was held three times.
Eight seeds and two small scenarios, each in one region, took 42.9 CPU-seconds before and 43.7 after, with the same records and verdicts. So this gains only the 50 MB.

**Each region has its own names of columns.** Every sample counts a reference to those, so all cores wrote to the same few words. We guessed that this was why `Sensors::set` and `Recent` lead the profile of a large grid.
**No gain was shown.** But these runs had only about three cores at a time, so the guess has yet to be tried on 32.

**The guided build** also has thin LTO, one codegen unit and `-Ctarget-cpu=x86-64-v3`. Those were not measured apart, and neither fat LTO nor the shipped profile was measured at all.
On 14 seeds of the search it took **39.1 CPU-seconds against 53.1**, with the same output. There it was also spared the choice of allocator in `poletop`, which is 1%.

To make it, build with `RUSTFLAGS=-Cprofile-generate=DIR`, run 40 other seeds, merge the folder with an `llvm-profdata` of the compiler's own version, and build with `-Cprofile-use=FILE`.
The two builds took 24 and 19 CPU-minutes for the search alone, and the training took 2. That pays after about 3,000 seeds. The release profile is unchanged, since every build would otherwise need a stored profile, which goes stale.

## The roofline

Cachegrind played a calm grid of 380 inverters for 30 s, with a last cache of 512 kB to stand for a grid that does not fit. It counted 2,644 million instructions and 19.2 million misses of data.
For each second of Lakeshore that is 8,800 million instructions and 64 million misses. At two instructions a cycle and 2.1 GHz, **the instructions alone take 2.1 CPU-seconds**. So the aim needs both less work and less waiting.

## Where the time goes

We had guessed that each sample of each device runs a gateway's whole `advance`. **It does not.** The plant hands over all of a gateway's samples, and then runs it once.

| share of the CPU | calm, 3,800 inverters | the search, 40 seeds |
| --- | --- | --- |
| gateways and the plant | 60% | 27% |
| of that: taking samples, and the turn after them | 25% | 6% |
| of that: turns for a datagram; for a timer | 16%; 10% | 12%; 5% |
| boards, with their keepers | 24% | 45% |
| compiling | under 1% | 7% |
| the checks | 10% | 6% |

No function has over 5% to itself. The heap is as flat, at 150 kB for each gateway with its share of all else. `Recent` has 9% of it and connections have 9%, and nothing else has over 4%.

These were planned and **not built**. Each share is all that the code costs now, so the gain would be less. We guess 10 to 20% for them together.

| option | what it costs now |
| --- | --- |
| `Hosts::advance` passes over a settled host before it looks at the link, and `remembered_claim` is asked only while there is no permit. | 6% of the misses |
| `History::advance` adds up one duration for each output, until its value changes. | 6% of the misses |
| `Recent` and `InputTally` compare columns by address, and clone them only when they change. | 6% of the misses |
| The engine and the wire format copy slices, and do not extend a `SmallVec` item by item. | 6% of the instructions |
| `Caller::time_of` and `Child::time_of` work out once what all their timers share. | 4% of the instructions |
| `Links::flush` keeps its lists, and a message is encoded into a buffer that is long enough. | Part of the allocator's 8% of the search |
| A leader does not review the seats, hashing each name, while nobody has applied. | 1.5% of the search |
| The plant offers the meter `stamp` only if a program reads it. That would change what a seed with lost samples means. | Nearly half of all samples |

## The bad day

A bad day of 3,800 inverters on 240 controllers (seed 511) took 140 CPU-seconds and 534 MB. Its checks took 58 more, with a peak of 662 MB. A larger heap is slower, and most of the checks' work is capped.
So we expect 380,000 inverters to take 16,000 to 25,000 CPU-seconds, or 11 to 17 minutes on 32 cores, and 50 to 65 GB. That is arithmetic, and no run.

## Enough failures of a first host

With flat trees most feeders have one first host, so a storm that takes 3% of the controllers hits only about 12 of them. These were simulated on 1,000 controllers, with no traces and no fail-safe.

| | storms | episodes | a host failed | a first host alone |
| --- | --- | --- | --- | --- |
| `field-first-hosts`, seed 501 | 2 | 980 | 55 | 24 |
| `busy-faults`, seed 502 | 3 | 1,560 | 75 | 35 |

So 100 need `--seconds 96`, or three runs of `--seconds 36` pooled. Choosing the victims among first hosts would be cheaper, but then two builds would not face the same failures.
