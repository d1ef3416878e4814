"""An inverter trips under the earlier release. After the upgrade it is moved, with its latch. On going back, it is its
old gateway's again, and gets full power. The earlier release is ca7f9eb1.

`--without` leaves out the move.
"""

import time

from rig.equipment import equip
from rig.grids.capped import LATCHED, change_build, two_buses
from rig.story import WITHOUT, earlier_build, main, needs, until


def story(poletop):
    cluster, power = two_buses(earlier_build()), {}
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"], power), equip(cluster, "bus/b", ["i1", "i3"])
    cluster.deploy(LATCHED)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    power["i1"] = 60
    needs(lambda: a.computed("inverter/i1") == 1, "the trip")
    power.clear()
    change_build(cluster, poletop, a)
    if not WITHOUT:
        cluster.must("grid put inverter id=i1 bus=b --yes")
        needs(lambda: b.computed("inverter/i1") == 1, "the latch at the new gateway")
    time.sleep(5)
    change_build(cluster, earlier_build(), a)
    if until(lambda: a.computed("inverter/i1") == 100, 8):
        yield "the tripped inverter is given 100 kW"


main(story)
