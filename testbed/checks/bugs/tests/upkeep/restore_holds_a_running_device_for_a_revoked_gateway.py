"""A backup is taken while a dead gateway holds a moved device. That gateway is then revoked, and the new one takes the
device over. Every keeper is lost. The restored keepers know of the revocation, yet take the device from its running
gateway "until bus/a lets go", which it never can.

`--without` takes the backup after the revocation.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,a", "i3,b"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"]), equip(cluster, "bus/b", ["i1", "i3"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    cluster.stop("bus/a")
    cluster.must("grid put inverter id=i1 bus=b --yes")
    for line in ["backup night.backup", "revoke bus/a"][:: -1 if WITHOUT else 1]:
        cluster.must(line)
    needs(lambda: b.computed("inverter/i1") == 100, "control at the new gateway")
    time.sleep(3)
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    time.sleep(12)
    if not until(lambda: b.computed("inverter/i1") == 100, 12):
        yield f"i1 is in fail-safe, and held: {cluster.ask('status')['held']}"


main(story)
