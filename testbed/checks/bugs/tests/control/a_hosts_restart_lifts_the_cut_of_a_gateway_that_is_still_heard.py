"""b5 reads 1.08 pu, and can send but not receive. A fact is saved, and the others rightly fail safe. The feeder's first
host is then restarted cleanly. They get full power for good, though its three twins still hear b5.

--without: no fact is saved.
"""

import time

from rig.grids.high_bus import HighBus
from rig.story import WITHOUT, main


def story(poletop):
    cluster = HighBus(poletop)
    buses = cluster.buses
    cluster.deploy_the_cut()

    cluster.await_the_cut()
    time.sleep(3)
    cluster.cut(cluster.controllers, buses[-1:], both_ways=False)
    time.sleep(5)
    if not WITHOUT:
        cluster.must("put rating feeder=f kw=11")
    time.sleep(8)
    print("before the restart:", {cluster.record.state(bus) for bus in buses[:-1]})
    cluster.stop("p0")
    cluster.start("p0")
    for after in (5, 10, 15, 20):
        time.sleep(5)
        print(after, "s after it:", held := {cluster.record.state(bus) for bus in buses[:-1]})
    return any(kw > 2 for kw, _ in held)


main(story)
