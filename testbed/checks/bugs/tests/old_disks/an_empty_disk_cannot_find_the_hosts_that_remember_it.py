"""One feeder has a bus at each of eight poles, and one site. No keeper leads, and the area's only substation is down.
Every gateway restarts with an empty disk. The site's poles have run on and remember them all, so each must write its
fail-safe. But a gateway asks only its bus's pole and the substation, so one whose pole is no host never finds its
hosts. Its equipment, which has no timer, stays at full power through an over-voltage.

--without: the other two keepers are down, and so no keeper leads, but the area's substation runs on.
"""

import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(B, 10) if bus(B, F, _), peak(F, _).
limit(B, 2) if bus(B, F, _), peak(F, V), V > 1.05.
"""


def story(poletop):
    poles = [f"p{n}" for n in range(8)]
    substations = {"s1": "a,substation", "s2": "b,substation", "s3": "c,substation"}
    cluster = Network(poletop, substations | dict.fromkeys(poles, "a,pole"))
    buses, pu, record = [f"bus/at-{it}" for it in poles], [1.0], cluster.record
    cluster.init(feeder=["id,controller", "f,s1"], bus=["id,feeder,controller", *(f"at-{it},f,{it}" for it in poles)])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": pu[0]}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
    time.sleep(4)
    cluster.show("sites")
    cluster.kill("s2", "s3" if WITHOUT else "s1")
    time.sleep(2)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control with no leader")
    cluster.kill(*buses)
    cluster.wipe(*buses)
    cluster.start(*buses)
    pu[0] = 1.1
    time.sleep(10)
    return [f"10 s after its start {it} still has {record.value(it)} kW" for it in buses if record.value(it) != 1]


main(story)
