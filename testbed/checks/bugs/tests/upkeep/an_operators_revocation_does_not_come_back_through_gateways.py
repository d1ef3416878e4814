"""On a grid whose controllers are all keepers, an operator is revoked after the backup. Every keeper is lost and
restored, and that operator's profile works again, though the gateway kept its disk.

`--without` takes the backup after the revocation.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init("--operator ann=operate", bus=["id,controller", "a,s1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(capped(failsafe_kw=1))
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    cluster.must("backup night.backup")
    cluster.must("revoke --operator ann")
    if WITHOUT:
        cluster.must("backup night.backup")
    until((cluster.folder("bus/a") / "data/revoked").exists, 25)
    for is_away in (True, False):
        if is_away:
            cluster.stop("bus/a")
        cluster.lose_every_keeper()
        cluster.must("restore night.backup --yes --timeout 40s")
        if is_away:
            cluster.start("bus/a")
        if not until(lambda: "ann" in cluster.ask("status")["revoked_operators"], 20, 0.5):
            yield f"ann is no longer revoked, with a gateway that was {'off' if is_away else 'on'} at the restore"
        time.sleep(2)


main(story)
