"""A grid has revoked 260 gateways in its life, all before the backup, and one more after it. Every keeper is lost. The
keepers take only the first 256 back from the slices, so the restore is refused, and does not say who is lacking.

`--without` has 200 before the backup.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1", *[f"x{n},p1" for n in range(300)]], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    for n in range(200 if WITHOUT else 260):
        cluster.must(f"revoke bus/x{n}")
    cluster.must("backup night.backup")
    cluster.must("revoke bus/x299")
    cluster.must("put cap inverter=i1 kw=7")
    needs(lambda: equipment.computed("inverter/i1") == 7, "the last change in force")
    time.sleep(5)
    cluster.lose_every_keeper()
    time.sleep(10)
    done = cluster.run("restore night.backup --yes")
    print(done.said)
    if done.returncode or not until(lambda: "bus/x299" in cluster.ask("status")["revoked"], 15):
        yield f"the restore exits with {done.returncode}, and the keepers have {len(cluster.ask('status')['revoked'])} revocations, without the latest"


main(story)
