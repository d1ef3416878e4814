"""After the night's backup, a deploy gives an inverter a second output, `discharge`, with a fail-safe of 2 kW and `stop 0`. Every
keeper is lost, and the backup is restored. Nobody is asked how to leave that output, and its gateway writes it 2 kW. The stop is
then confirmed by every device, exits with 0 and names nothing that it leaves running, though `discharge` stays at 2 kW.

The stop should reach it, as it does when the keepers have their disks, or else say that it runs.

`--without` leaves the keepers their disks.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until

PLAIN = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if power(I, _).
"""
HYBRID = f"""{PLAIN}output discharge(inverter; kw: number) at inverter take min stop 0.
failsafe discharge(I, 2) if inverter(I, _).
discharge(I, 7) if power(I, _).
"""
INVERTER = "inverter/i1"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")

    def held(output):
        return cluster.record.held(INVERTER, output)

    def sample():
        limit = held("limit") or 0
        return {(INVERTER, "power"): {"kw": limit, "limit_kw": limit}}

    Equipment(cluster, "bus/a", [INVERTER], sample)
    cluster.deploy(PLAIN)
    cluster.must("backup night.backup")
    cluster.deploy(HYBRID, "")
    needs(lambda: held("discharge") == 7, "control")

    if not WITHOUT:
        cluster.lose_every_keeper()
        sleep(3)
    cluster.must("restore night.backup --yes --leave discharge=unwritten")
    needs(lambda: held("discharge") == 2, "the fail-safe of the dropped output")
    stop = cluster.show("stop --reason storm")
    if not until(lambda: held("discharge") == 0, 6) and stop.returncode == 0 and "discharge" not in stop.said:
        yield f"the stop was confirmed by every device, and `discharge` is still at {held('discharge')} kW"


main(story)
