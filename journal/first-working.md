# The first working version

`602dc94ec65bb5897c8f9d47d8c2d88c05d13211`, known as `first-working`. Later versions are measured against it:
`benches/run --with first-working HEAD`.

## Its first runs at full size

`poletop run` of the `healthy` scenario, Lakeshore seed 1, 1,000 processes and 38,000 inverters, on 32 cores that other work kept at
a load of 100 to 290.

**The first collapsed,** and a second was only profiled and then stopped. In the first, 37,841 of 38,000 inverters were in fail-safe at the end, and the plant ran 271 ms late. The kernel's
counters showed 6.6 million UDP packets dropped at full sockets, and a profile showed the relay getting 5% of the CPU. It was a loop: the relay
fell behind, answers were overdue, every child resent to all three hosts of its parent, and the relay fell further behind.
We changed both sides. Controllers run at a lower priority than the relay and the plant, which stand for things that are never
late; and a resend goes to one host only.

**The next completed,** on this commit's parent with those two changes:

| | |
| --- | --- |
| every device under control after | 5.1 s |
| reaction, 2,080 episodes: p50, p99, max | 53, 68, 123 ms |
| median controller | 1.73% of a core, 10.7 MB, 1.84 kB/s |
| busiest | 321 frames/s, 69 kB/s, 8.5% of a core, 113 MB (a keeper) |
| violations | none, in 1.7 million writes and 8.2 million setpoints checked against their cuts |

On an idle machine (32 cores of AMD EPYC; seeds 101 to 103) the tagged commit gives a p99 of 58, 58 and 57 ms, and 1.16, 1.17 and 1.15%
of a core.

It was already at the floor of two hops, because the design's paper model had settled the pacing before any code was written. So
what later versions gain is in failures, CPU and other programs, not in the healthy figure.
