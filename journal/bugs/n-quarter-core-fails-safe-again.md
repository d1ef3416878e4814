# With 1,000 controllers on one machine, `quarter-core` has many fail-safes again

**How it showed.** Each row is one run of `benches/run --seconds 20 quarter-core`, on 32 cores. Traffic came back to normal after the failures in all of them.

| code | seed | inverter-seconds in fail-safe | the plant's lag at p99 |
| --- | --- | --- | --- |
| d55af29 | 562764 | 2 | in time |
| d55af29 | 830972 | 3 | in time |
| d39087b | 327624 | 661 | 85 ms, so the run is void; the machine was not idle |
| 8a4775ea | 830972 | 2,055 | 883 ms, so the run is void; the machine was idle |

With seed 830972 on 8a4775ea, `deploy` and `field-faults` had no fail-safe and broke no promise. The reactions that a fault hit took 443 ms at p99, against a target of 400.

**Found by** a review.

**Open.** The fixes since d55af29 have caused it, but it has not been traced, and no fix has been tried. The whole machine seems to run out of time when an area fails: the busiest node handled 482 kB/s, where it had 306.
The first thing to do is to bisect with that seed. It has no test of its own, since it has been seen only with 1,000 processes.
