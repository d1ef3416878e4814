"""An inverter is moved while its old gateway is dead, so its new gateway gets answers and may not write them. `why` should say
so, and which value waits. It says only that the setpoint could not be traced.

--without: the old gateway lives, and `why` must name the claim in force.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 4) if inverter(I, _).
"""
EXPECTED = "HELD BACK: kw = 4, of revision 2, because the keepers' leader has given the gateway no permit for the device."


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b1,p1", "b2,p1"], inverter=["id,bus", "i1,b1"])
    cluster.start(*cluster.controllers, "bus/b1", "bus/b2")
    for gateway in "bus/b1", "bus/b2":
        Equipment(cluster, gateway, ["inverter/i1"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.computed("inverter/i1") == 4, "control")
    if not WITHOUT:
        cluster.kill("bus/b1")
    cluster.must("grid put inverter id=i1 bus=b2")
    time.sleep(3)
    expected = "The claim that won is revision 2's" if WITHOUT else EXPECTED
    if not until(lambda: expected in cluster.run("why i1").stdout, 20):
        return cluster.run("why i1").said
    return False


main(story)
