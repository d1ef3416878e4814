"""One gateway of the scope has long been dead. A fact that trips a latch at a healthy gateway is put, and deleted half a second later.
Its plan begins, and outputs are written under it, but the latch never trips.

--without: no gateway is dead.
"""

import sys
from time import sleep

from rig.grids.latches import pressed
from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, now

PROGRAM = pressed("next trip(I, 1) if press(I), top(V), V > 0.5.")


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES, inverters=6)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    if not WITHOUT:
        cluster.kill("bus/b1")
    sleep(8)
    for n in (0, 2, 3):
        since = now()
        cluster.must(f"put press inverter=i{n}")
        sleep(float(sys.argv[2]) if sys.argv[2:] and not WITHOUT else 0.5)
        cluster.must(f"delete press inverter=i{n}")
        sleep(6)
        if cluster.record.computed(cluster.inverters[n]) != 0:
            yield f"i{n} was written {cluster.writes(cluster.inverters[n], since)}"


main(story)
