# An ordinary day sent four times the bytes, and once collapsed

**Found by** the benchmark that [sets the fixes beside `a79917ef`](../what-the-fixes-since-a79917ef-cost.md#part-of-the-way-b66a5aa5).

**How it showed.** In one of three runs of `ordinary-day` on `b66a5aa5`, only 43% of inverters were answered within a second, and 10% of the time was spent in fail-safe. The run's record was not kept.

**Cause.** The reserve in the lease left a cellular gateway no time for a second try. So each sent every sample to two hosts, and was answered by both: 2,385 B/s in simulation, for 983.
The plant runs the gateways, so that load is the likely cause of the collapse, which is not shown.

**Fix.** Where the median gateway's round trip is over 100 ms, the reserve is halved. A gateway then has 1,381 B/s.

**Test.** `a_calm_gateway_on_a_cellular_link_does_not_send_each_sample_twice`: 1,917 B/s without the fix.

**Cost.** The neighbours of a dark gateway have 250 ms of their leases left, for about 400. That day's share in fail-safe was under 0.005% with either.

**What is left.** Traffic between controllers is still three times that of `a79917ef`. Three fifths of the mirrors' bytes are courses, which have 8 bytes for each gateway, and go twice to each twin.
