"""A `kept` latch has tripped and been reset before the backup. Every keeper is lost, and the gateway's disk. A stopgap is deployed,
and the latch trips. The restore then gives the running gateway the backup's row, and the inverter has full power.

`--without` leaves the gateway its disk.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if power(I, P), P > 50.
next trip(I, 0) if power(I, P), P < 0.
limit(I, 1) if trip(I, X), X > 0.5.
"""


def story(poletop):
    cluster, power = Cluster(poletop), {}
    cluster.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,b"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, _ = equip(cluster, "bus/a", ["i1"], power), equip(cluster, "bus/b", ["i2"])
    cluster.deploy(PROGRAM)

    def jump(kw, limit):
        power["i1"] = kw
        needs(lambda: a.computed("inverter/i1") == limit, f"a limit of {limit}")
        power.clear()
        sleep(1.5)

    for _ in range(3):
        jump(60, 1)
        jump(-1, 100)
    cluster.must("backup night.backup")
    cluster.kill("bus/a")
    cluster.wipe(*[] if WITHOUT else ["bus/a"])
    cluster.lose_every_keeper()
    cluster.start("bus/a")
    cluster.deploy(PROGRAM)
    jump(3, 100)
    jump(60, 1)
    cluster.must("restore night.backup --yes")
    if until(lambda: a.computed("inverter/i1") == 100, 10):
        yield "the tripped inverter is given 100 kW"


main(story)
