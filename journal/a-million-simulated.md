# A million, simulated

**The problem.** Only a calm grid of a million inverters, with no cap and no traces, had been simulated. On 2,500 controllers `million-day` took 17 GB, and 45 CPU-seconds for each second.
That comes to 174 GB at a million, where 128 are allowed.

    benches/simulated BINARY million-day --controllers 2500 --trace-every 10 --seed 7001
