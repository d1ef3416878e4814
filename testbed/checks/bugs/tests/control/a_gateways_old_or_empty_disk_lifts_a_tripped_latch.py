"""A `kept` latch has tripped at each of two gateways, and holds its device at 0. One gateway restarts with a copy of its
disk from before the trip, and the other with an empty disk, while every controller runs on. The latch was saved nowhere
else, so both devices get full power, and `status` raises no alarm.

--without: both restart with their own disks.
"""

import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
state trip(bus; x: 0..1 starts 0) at bus kept.
output limit(bus; kw: number) at bus.
failsafe limit(B, 0) if bus(B, _).
next trip(B, 1) if voltage(B, V), V > 1.1.
limit(B, 10 - 10 * X) if trip(B, X).
"""


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)})
    buses, pu, record = ["bus/old", "bus/empty"], [1.0], cluster.record
    cluster.init(bus=["id,controller", "old,s0", "empty,s0"])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": pu[0]}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
    time.sleep(2)
    cluster.take_image("bus/old")
    pu[0] = 1.2
    needs(lambda: all(record.computed(it) == 0 for it in buses), "the trips")
    pu[0] = 1.0
    time.sleep(5)
    cluster.stop(*buses)
    if not WITHOUT:
        cluster.wipe(*buses)
        cluster.restore_image("bus/old")
    record.clear()
    cluster.start(*buses)
    needs(lambda: all(record.computed(it) is not None for it in buses), "control again")
    time.sleep(2)
    cluster.show("status")
    return [f"{it} had tripped, and has {record.held(it)} kW" for it in buses if record.held(it)]


main(story)
