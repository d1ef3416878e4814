# A million inverters in closed loop

**The question.** Do keepers, depots and hubs hold a million inverters, under a cap on the whole grid, through real partitions and power cuts?

**Why one machine cannot answer it.** 32 cores hold about 50,000 inverters at the 2 s lease, and a million have 250,000 gateways. The keepers have met a million only with one process standing in for every depot,
and never with a sum over the whole grid, which is one scope that takes 45 CPU-seconds and 2.9 GB to check. On one machine a killed process keeps its page cache, and no packet is really lost.

**The plan.** A tenth of the grid on a few machines first, to find what each machine holds. Then the whole, on the fewest machines that keep the plant's lag under 20 ms.
