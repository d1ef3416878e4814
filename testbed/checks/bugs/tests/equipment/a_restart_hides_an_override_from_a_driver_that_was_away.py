"""A driver that cannot read its inverter back is away while an override of at most 1 kW reaches its gateway. The gateway then restarts with
no leader, and the driver returns. It is told only that the lease has ended, so it keeps its own older fail-safe of 4 kW, and is written nothing.

Right: the override bounds the fail-safe, and its gateway has it on disk (Q102).
--without: the gateway does not restart.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 4) if inverter(I, _).
limit(I, 9) if inverter(I, _).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b,p1"], inverter=["id,bus", "i,b"])
    cluster.start(*cluster.controllers, "bus/b")
    driver = Equipment(cluster, "bus/b", ["inverter/i"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: driver.computed("inverter/i") == 9, "control")
    driver.is_on = False
    sleep(1)
    cluster.show("override line limit --at-most 1 --reason line --timeout 4s")
    sleep(2)
    cluster.kill(*cluster.keepers)
    if not WITHOUT:
        cluster.kill("bus/b")
        cluster.start("bus/b")
    driver.is_on = True
    if not until(lambda: driver.held("inverter/i") == 1, 15):
        return f"15 s after its driver's return, the inverter has {driver.state('inverter/i')} under an override of at most 1 kW"


main(story)
