"""On a grid whose controllers are all keepers, a restore from before a key rotation leaves every device in fail-safe.

`--without` leaves out the rotation between the backup and the loss of the keepers.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init("--operator ann=operate", bus=["id,controller", "a,s1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    print(cluster.must("backup night.backup").strip())
    if not WITHOUT:
        cluster.must("rotate issue ann --out cluster")
        print(cluster.must("rotate retire ann --operator --below 2").strip())
    print(cluster.must("put cap inverter=i1 kw=50").strip())
    needs(lambda: equipment.computed("inverter/i1") == 50, "the cap")

    print("every keeper is gone")
    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    print(cluster.must("restore night.backup --yes --timeout 40s").strip())
    print(cluster.must("put cap inverter=i1 kw=7").strip())
    if until(lambda: equipment.computed("inverter/i1") == 7, 30):
        return
    last = equipment.of("inverter/i1")[-1]
    yield f"30 s after the save the inverter has {last['value']} ({last['source']}, revision {last['revision']}), and not 7"
    print(cluster.must("status"), cluster.run("why i1").said, sep="")
    print("the manual's remedy, and a restart of the gateway:")
    print(cluster.run(f"rollback {cluster.ask('facts')['revision']} --yes").said)
    cluster.stop("bus/a")
    cluster.start("bus/a")
    if not until(lambda: equipment.computed("inverter/i1") == 7, 20):
        yield "neither a rollback nor a restart of the gateway brings control back"
        print(cluster.must("status"))


main(story)
