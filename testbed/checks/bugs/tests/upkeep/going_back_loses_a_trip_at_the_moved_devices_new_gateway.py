"""After an upgrade an inverter is moved, and then trips at its new gateway. On going back, it is its old gateway's
again, which never had the trip, and gets full power. The earlier release is ca7f9eb1.

`--without` leaves out the move, so it trips at its old gateway.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, needs, until

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if power(I, P), P > 50.
limit(I, 1) if trip(I, X), X > 0.5.
"""


def story(poletop):
    cluster, power = Cluster(earlier_build()), {}
    cluster.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,a", "i3,b"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"], power), equip(cluster, "bus/b", ["i1", "i3"], power)
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")

    def change_to(build):
        cluster.stop("bus/a", "bus/b")
        cluster.stop(*cluster.controllers)
        cluster.poletop = build
        cluster.start(*cluster.controllers)
        cluster.await_leader()
        cluster.start("bus/a", "bus/b")
        needs(lambda: a.computed("inverter/i2") == 100, "control under that build")

    change_to(poletop)
    if not WITHOUT:
        cluster.must("grid put inverter id=i1 bus=b --yes")
        needs(lambda: b.computed("inverter/i1") == 100, "control at the new gateway")
    power["i1"] = 60
    needs(lambda: (a if WITHOUT else b).computed("inverter/i1") == 1, "the trip")
    power.clear()
    time.sleep(5)
    needs(lambda: (a if WITHOUT else b).computed("inverter/i1") == 1, "the latch")
    change_to(earlier_build())
    if until(lambda: a.computed("inverter/i1") == 100, 8):
        yield "the tripped inverter is given 100 kW"


main(story)
