"""An area with a substation, a pole and an inverter is added after the night's backup. Every keeper is lost, and the backup is
restored. A program that caps every inverter at 2 kW is then deployed. The new area goes on computing 5 kW by the revision that the
restore has undone, for good, and neither `status` nor `sites` shows that it exists.

Its inverter should fail safe, as it does when the keepers have their disks, or `status` should name it.

`--without` leaves the keepers their disks.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, {}) if power(I, _).
"""
NEW = ("s4", "p3")


def story(poletop):
    cluster = Cluster(poletop)
    computed = cluster.record.computed
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM.format(5))
    cluster.must("backup night.backup")

    for port, name in enumerate(NEW, 7410):
        cluster.controllers.append(name)
        cluster.addresses[name], cluster.areas[name] = f"127.0.0.1:{port}", "b"
    cluster.init(bus=["id,controller", "a,p1", "new,p3"], inverter=["id,bus", "i1,a", "i2,new"])
    cluster.start(*NEW, "bus/new")
    equip(cluster, "bus/new", ["i2"])
    cluster.must("deploy --grid cluster/grid --yes")
    needs(lambda: computed("inverter/i1") == computed("inverter/i2") == 5, "control")

    if not WITHOUT:
        cluster.lose_every_keeper()
        sleep(3)
    cluster.show("restore night.backup --yes")
    cluster.deploy(PROGRAM.format(2), "")
    needs(lambda: computed("inverter/i1") == 2, "the lower cap")
    if not until(lambda: computed("inverter/i2") != 5, 15):
        said = cluster.show("status").said + cluster.show("sites").said
        if not any(name in said for name in (*NEW, "bus/new", "i2")):
            yield "15 s after a cap of 2 kW, the rules of the undone revision still give i2 5 kW, and no tool names it"


main(story)
