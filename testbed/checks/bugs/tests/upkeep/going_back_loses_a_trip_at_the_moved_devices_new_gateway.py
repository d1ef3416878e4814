"""After an upgrade an inverter is moved, and then trips at its new gateway. On going back, it is its old gateway's
again, which never had the trip, and gets full power. The earlier release is ca7f9eb1.

`--without` leaves out the move, so it trips at its old gateway.
"""

import time

from rig.equipment import equip
from rig.grids.capped import LATCHED, change_build, two_buses
from rig.story import WITHOUT, earlier_build, main, needs, until


def story(poletop):
    cluster, power = two_buses(earlier_build()), {}
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"], power), equip(cluster, "bus/b", ["i1", "i3"], power)
    cluster.deploy(LATCHED)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    change_build(cluster, poletop, a)
    if not WITHOUT:
        cluster.must("grid put inverter id=i1 bus=b --yes")
        needs(lambda: b.computed("inverter/i1") == 100, "control at the new gateway")
    power["i1"] = 60
    needs(lambda: (a if WITHOUT else b).computed("inverter/i1") == 1, "the trip")
    power.clear()
    time.sleep(5)
    needs(lambda: (a if WITHOUT else b).computed("inverter/i1") == 1, "the latch")
    change_build(cluster, earlier_build(), a)
    if until(lambda: a.computed("inverter/i1") == 100, 8):
        yield "the tripped inverter is given 100 kW"


main(story)
