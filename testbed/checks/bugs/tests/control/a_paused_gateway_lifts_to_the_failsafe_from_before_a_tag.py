"""Under a stop a gateway pauses. A tag is saved, and then the stop is lifted. As the gateway resumes, it writes the tagged
inverter the old plan's fail-safe of 3 kW, and only then 0.

--without: the gateway resumes before the lift.
"""

import signal
import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b,p1"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    equipment = equip(cluster, "bus/b", ["i1"])
    cluster.deploy(capped(3))
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    cluster.must("stop --reason order")
    needs(lambda: equipment.held("inverter/i1") == 0, "the stop")
    before = len(equipment.writes)
    cluster.send(signal.SIGSTOP, "bus/b")
    cluster.must("put cap inverter=i1 kw=0")
    time.sleep(3)
    if WITHOUT:
        cluster.send(signal.SIGCONT, "bus/b")
        time.sleep(1)
    cluster.must("lift stop")
    time.sleep(1)
    cluster.send(signal.SIGCONT, "bus/b")
    time.sleep(4)
    writes = [(it["value"], it["source"], it["revision"]) for it in equipment.writes[before:]]
    return any(kw for kw, _, _ in writes) and f"the tagged i1 was written (kW, source, revision): {writes}"


main(story)
