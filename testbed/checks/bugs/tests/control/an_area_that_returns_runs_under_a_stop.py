"""An area's radio network goes down, so its inverters fail safe to 0. A stop is then saved. When the network returns,
the area's hosts answer before they have heard of the stop, so none warns of it, and the inverters get full power until
it comes.

--without: the controllers' links return 4 s before the gateways'.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
"""
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}
COUNT = 6


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    buses, record = [f"bus/b{n}" for n in range(COUNT)], cluster.record
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", *(f"b{n},p0" for n in range(COUNT))])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    for turn in range(3):
        needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
        cluster.isolate([*AREA, *buses])
        needs(lambda: all(record.held(it) == 0 for it in buses), "the fail-safes")
        cluster.must("stop --reason order")
        saved = now()
        time.sleep(5 + 0.3 * turn)
        if WITHOUT:
            cluster.isolate(buses)
            time.sleep(4)
        heal()
        needs(lambda: all(record.computed(it) == 0 for it in buses), "the stop in force")
        if raised := [it for it in record.writes if it["at"] > saved and it["value"] > 0]:
            return [
                f"{it['device']} had {it['value']} kW for {record.last(it['device'])['at'] - it['at']:.2f} s under the stop"
                for it in raised
            ]
        cluster.must("lift stop")
    return False


main(story)
