"""Empty keepers are restored from Monday's backup, and then from Tuesday's. `rollback 2` names a deploy that `history`
lists. It exits with 0, and puts the program of revision 1 in force.

`--without` restores only Tuesday's.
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
    equipment, _ = equip(cluster, "bus/a", ["i1", "i2"]), equip(cluster, "bus/b", ["i3"])
    cluster.deploy(PROGRAM)
    cluster.must("backup monday.backup")
    cluster.deploy(PROGRAM.replace("100", "20"))
    cluster.deploy(PROGRAM.replace("100", "30"))
    needs(lambda: equipment.computed("inverter/i1") == 30, "control")
    cluster.must("backup tuesday.backup")
    cluster.lose_every_keeper()
    if not WITHOUT:
        cluster.must("restore monday.backup --yes")
    cluster.must("restore tuesday.backup --yes")
    time.sleep(5)
    print(cluster.must("history"))
    done = cluster.run("rollback 2 --yes")
    print(done.stdout)
    if not until(lambda: equipment.computed("inverter/i1") == 20, 12):
        yield f"`rollback 2` exited with {done.returncode}. Revision 2 gives 20 kW, and the inverter has {equipment.computed('inverter/i1')}"


main(story)
