"""Every controller is a keeper, and all lose their disks. A stop and a deploy are saved before the backup is fetched.
The restore then takes those signed records out of the history, though the stop stays in force.

`--without` has two poles as well, whose slices make the empty keepers leap.
"""

import time

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, main

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster = Cluster(poletop, poles=["p1", "p2"] if WITHOUT else [])
    cluster.init("--operator ann=operate", bus=["id,controller", "a,s1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.start(*cluster.controllers, "bus/a")
    cluster.deploy(PROGRAM)
    for kw in range(10):
        cluster.must(f"put cap inverter=i1 kw={30 + kw}")
    cluster.must("backup night.backup")
    time.sleep(5)
    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    time.sleep(4)
    cluster.deploy(PROGRAM)
    cluster.must("stop --reason emergency", "ann")
    cluster.must("put cap inverter=i2 kw=3", "ann")
    own = [it for it in cluster.history() if it["operator"]]
    print(cluster.must("restore night.backup --yes --timeout 40s").splitlines()[0])
    kept = {it["statement"] for it in cluster.history()}
    print(cluster.must("history"), cluster.must("overrides"), sep="")
    for record in own:
        if record["statement"] not in kept:
            yield f"the history has lost revision {record['revision']}, by {record['operator']}: {record['what']}"


main(story)
