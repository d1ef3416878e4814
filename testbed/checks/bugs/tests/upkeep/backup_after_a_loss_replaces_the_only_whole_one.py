"""Every keeper's disk is lost. An administrator deploys, as `status` suggests, to have control until the backup is
fetched. The nightly `poletop backup` then replaces the only file that has the lost facts and history.

`--without` leaves out that deploy, and the backup is refused.
"""

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    cluster.deploy(PROGRAM)
    cluster.must("put cap inverter=i1 kw=4")
    print(cluster.must("backup night.backup").strip())
    needs(lambda: "1 home" in cluster.run("status").stdout, "the site served")
    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    needs(lambda: "HAVE BEEN LOST" in cluster.run("status").stdout, "the alarm of the loss")
    if not WITHOUT:
        print(cluster.deploy(PROGRAM).splitlines()[0])
    nightly = cluster.run("backup night.backup", "operate")
    print(f"exit {nightly.returncode}: {nightly.said[:100]}")
    print(cluster.must("restore night.backup --yes --timeout 40s").splitlines()[0])
    facts = cluster.must("facts")
    print(facts, cluster.must("history"), sep="")
    if "kw=4" not in facts:
        yield "the whole backup has been replaced, with no warning, by one whose own history says LOST"


main(story)
