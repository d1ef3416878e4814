"""A tripped inverter is moved to a gateway that is not yet installed, so its `kept` latch is with the keepers and in
the backup. Every keeper is lost. An administrator deploys, as the alarm suggests, and then restores. The backup's
latch is thrown away.

`--without` restores with no deploy before it.
"""

import time

from rig.equipment import equip
from rig.grids.capped import LATCHED, two_buses
from rig.story import WITHOUT, main, needs


def story(poletop):
    cluster = two_buses(poletop)
    cluster.start(*cluster.controllers, "bus/a")
    power = {}
    old, new = equip(cluster, "bus/a", ["i1", "i2"], power), equip(cluster, "bus/b", ["i1", "i3"])
    cluster.deploy(LATCHED)
    needs(lambda: old.computed("inverter/i1") == 100, "control")
    power["i1"] = 60
    needs(lambda: old.computed("inverter/i1") == 1, "the trip")
    cluster.init(inverter=["id,bus", "i1,b", "i2,a", "i3,b"])
    cluster.deploy(LATCHED)
    needs(lambda: not cluster.ask("status")["held"], "the old gateway let go")
    time.sleep(5)
    cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    needs(lambda: "LOST" in cluster.run("status").said, "the alarm of the loss")
    if not WITHOUT:
        print(cluster.run("deploy program.rules --grid cluster/grid --yes").said)
        time.sleep(5)
    print(cluster.must("restore night.backup --yes"))
    time.sleep(3)
    cluster.start("bus/b")
    needs(lambda: new.computed("inverter/i1") is not None, "control at the new gateway")
    time.sleep(3)
    if any(it["value"] > 1 for it in new.of("inverter/i1")):
        yield "the tripped inverter is given 100 kW: the latch that the backup had is gone"


main(story)
