"""b0 is cut off, and misses a fact. Its feeder goes on without its `optional` reading. Then its packets get through for
0.6 s, one way. Every other inverter is in fail-safe for about 3 s, all of which is after b0 has fallen silent again.

--without: no fact is saved.
"""

import time

from rig.grids.high_bus import HighBus
from rig.links import heal
from rig.story import WITHOUT, main, now


def story(poletop):
    cluster = HighBus(poletop)
    buses = cluster.buses
    cluster.deploy_the_cut()

    failed = 0
    for trial in range(3):
        cluster.await_the_cut()
        cluster.cut(buses[:1], cluster.controllers)
        time.sleep(2.5)
        if not WITHOUT:
            cluster.must(f"put rating feeder=f kw={11 + trial}")
        time.sleep(5)
        cluster.cut(cluster.controllers, buses[:1], both_ways=False)
        time.sleep(0.6)
        cluster.cut(buses[:1], cluster.controllers)
        silent = now()
        time.sleep(5.5)
        writes = [
            (it["source"], round(it["at"] - silent, 2)) for it in cluster.record.of(buses[1]) if it["at"] > silent
        ]
        print("b1 was written (source, seconds since b0 fell silent):", writes)
        failed += bool(writes)
        heal()
    return failed >= 2


main(story)
