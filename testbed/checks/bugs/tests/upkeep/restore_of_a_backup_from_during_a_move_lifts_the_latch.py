"""An inverter is moved off a dead gateway, and the night's backup is taken before it is released. It then trips at its
new gateway. Every keeper is lost, and restored. The old gateway is repaired, and hands over its row from before the
move, so the tripped inverter gets full power.

`--without` takes the backup after the release.
"""

import time

from rig.equipment import equip
from rig.grids.capped import LATCHED, two_buses
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster, power = two_buses(poletop), {}
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"]), equip(cluster, "bus/b", ["i1", "i3"], power)
    cluster.deploy(LATCHED)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    cluster.stop("bus/a")
    cluster.must("grid put inverter id=i1 bus=b --yes")
    cluster.must("backup night.backup")
    cluster.must("release inverter/i1")
    needs(lambda: b.computed("inverter/i1") == 100, "the move")
    if WITHOUT:
        cluster.must("backup night.backup")
    power["i1"] = 60
    needs(lambda: b.computed("inverter/i1") == 1, "the trip")
    power.clear()
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    time.sleep(6)
    print(cluster.must("status"))
    cluster.start("bus/a")
    if until(lambda: b.computed("inverter/i1") == 100, 12):
        yield "the tripped inverter is given 100 kW, by a gateway that has run all along"


main(story)
