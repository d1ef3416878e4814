# An ordinary day collapsed in one run of three

**Open.** **Found by** the benchmark that [sets the fixes beside `a79917ef`](../../docs/performance.md#what-the-fixes-since-a79917ef-cost).

**How it showed.** In one of three runs of `ordinary-day` on `b66a5aa5`, with the same seed, only 43% of inverters were answered within a second, and 10% of the time was spent in fail-safe.
The other two were as good as those of `a79917ef`. The run's record was not kept.

**Cause.** It has not been traced. The scenario sends four times the bytes that it did, and the four scenarios together took 29% more CPU. The reserve in the lease and the proofs of order are the likely sources.
The plant shares the machine and runs the gateways, so the collapse may be partly the rig's, as in row F2.

**What to try.** Find each change's share of the traffic in simulation, and then repeat the run with `--records`.
