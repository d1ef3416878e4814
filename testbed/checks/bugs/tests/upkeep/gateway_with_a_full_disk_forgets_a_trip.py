"""A gateway's disk is full. An inverter trips a `kept` latch, for two seconds. The gateway runs on, and when it has
room again it gives the inverter full power. Neither `status` nor `why` has named the disk.

`--without` does not fill the disk.
"""

import contextlib
import os
import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import LATCHED
from rig.story import WITHOUT, Void, main, needs, until


def story(poletop):
    cluster, power = Cluster(poletop), {}
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    data = cluster.folder("bus/a") / "data"
    if os.system(f"mkdir -p {data} && mount -t tmpfs -o size=1m none {data}"):
        raise Void("no small disk can be mounted")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"], power)
    cluster.deploy(LATCHED)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    time.sleep(1)
    with contextlib.suppress(OSError), (data / "filler").open("ab", buffering=0) as filler:
        while not WITHOUT:
            filler.write(bytes(4096))
    power["i1"] = 60
    needs(lambda: a.computed("inverter/i1") != 100, "the trip")
    time.sleep(1)
    power.clear()
    time.sleep(7)
    print(cluster.must("status"), cluster.run("why i1").said, sep="")
    (data / "filler").unlink()
    if until(lambda: a.computed("inverter/i1") == 100, 6):
        yield "the tripped inverter is given 100 kW"


main(story)
