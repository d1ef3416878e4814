"""b5 reads an `optional` 1.08 pu, with a meter that measures once a second. Its gateway is restarted cleanly. It is
back and talking to its hosts within the lease, yet it is given up, and the others get full power. a79917ef failed
them safe.

--without: that meter measures every 200 ms, and the gateway is down for 0.1 s.
"""

import random
import time

from rig.grids.high_bus import CUT, HighBus
from rig.story import WITHOUT, main, now


def story(poletop):
    cluster = HighBus(poletop)
    buses = cluster.buses
    for bus in buses:
        pu = 1.08 if bus == buses[-1] else 1
        period = 1 if bus == buses[-1] and not WITHOUT else 0.2
        cluster.equip(bus, [bus], lambda bus=bus, pu=pu: {(bus, "voltage"): {"pu": pu}}, period, at_once=True)
    cluster.deploy(CUT)

    failed = 0
    for _ in range(16):
        cluster.await_the_cut()
        time.sleep(random.uniform(1, 2))
        cluster.stop(buses[-1])
        time.sleep(0.1 if WITHOUT else 0.5)
        cluster.start(buses[-1])
        started = now()
        time.sleep(2.5)
        writes = [
            (it["value"], round(it["at"] - started, 2)) for it in cluster.record.of(buses[0]) if it["at"] > started
        ]
        print("b0 was written (kw, seconds since b5 started):", writes)
        failed += any(kw > 2 and after > 0.3 for kw, after in writes)
    return failed >= 3


main(story)
