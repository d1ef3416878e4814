"""No program claims a battery, which charges at 4 kW on its own setting, and its driver reads that back. An operator caps every battery's discharge
with `--at-most 3`. The battery is within that, but it is written 0, and stays there after the lift.

Right: an `--at-most` raises nothing, and moves nothing that is within it.
--without: there is no override.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs

PROGRAM = """program flex.
table bus(id; controller) at controller.
table battery(id; bus, rated_kw: number) at bus.
output discharge(battery; kw: number) at battery take min stop 0.
failsafe discharge(B, 0) if battery(B, _, Rated), Rated > 5.
discharge(B, 4) if battery(B, _, Rated), Rated > 5.
"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], battery=["id,bus,rated_kw", "b1,b,6", "b2,b,5"])
    cluster.start(*cluster.controllers, "bus/b")
    driver = Equipment(cluster, "bus/b", ["battery/b1", "battery/b2"], dict)

    def held(battery):
        return driver.last(f"battery/{battery}", "discharge").get("value", -4)

    driver.statuses = lambda: [
        {"device": f"battery/{it}", "output": "discharge", "value": held(it)} for it in ("b1", "b2")
    ]
    cluster.deploy(PROGRAM)
    needs(lambda: held("b1") == 4, "control")
    if not WITHOUT:
        cluster.show("override peak discharge --at-most 3 --reason peak --timeout 5s")
        needs(lambda: held("b1") == 3, "the override")
    sleep(2)
    during = held("b2")
    if not WITHOUT:
        cluster.show("lift peak")
    sleep(4)
    if (during, held("b2")) != (-4, -4):
        yield f"`--at-most 3` took a discharge of -4 kW to {during} kW, and after the lift it is {held('b2')} kW"


main(story)
