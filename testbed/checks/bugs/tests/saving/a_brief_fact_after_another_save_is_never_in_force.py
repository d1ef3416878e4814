"""A cap is saved for one inverter. Just afterwards another is tripped, by a fact that is put and 0.6 s later
deleted. Both changes are saved, but they wait out the site's rest together, and become one plan that lacks the row.
The latch never trips.

`--without` leaves out the cap.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """fact order(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if order(I).
limit(I, 1) if trip(I, X), X > 0.5.
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    time.sleep(3)
    if not WITHOUT:
        cluster.must("put cap inverter=i2 kw=10")
        needs(lambda: a.computed("inverter/i2") == 10, "the cap")
    cluster.must("put order inverter=i1")
    time.sleep(0.6)
    cluster.must("delete order inverter=i1")
    if not until(lambda: a.computed("inverter/i1") == 1, 8):
        yield "the order was saved, and its inverter still has 100 kW"


main(story)
