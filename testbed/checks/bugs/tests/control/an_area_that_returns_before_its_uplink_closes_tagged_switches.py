"""An area's radio network goes down, and a crew's tags are then saved for its devices. The network returns 6 s before its
link to the leader. Within 2 s its hosts answer under the plan that they had. Each tagged inverter goes from 0 to
full power until that link is back, and each tagged `hold` switch is closed, and stays so.

--without: every link returns at once.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table bus(id; controller) at controller.
fact tag(bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
output close(bus; on: 0..1) at bus hold.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
limit(B, 0) if tag(B).
close(B, 0) if voltage(B, V), V > 0.99, not tag(B).
close(B, 1) if voltage(B, V), V < 0.97, not tag(B).
"""
AREA = {"s2": "b,substation", "p0": "b,pole", "p1": "b,pole"}
COUNT = 6


def story(poletop):
    cluster = Network(poletop, {"s0": "a,substation", "s1": "a,substation"} | AREA, "standard")
    buses, pu, record = [f"bus/b{n}" for n in range(COUNT)], [1.0], cluster.record
    cluster.init(bus=["id,controller", *(f"b{n},p0" for n in range(COUNT))])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": pu[0]}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 and record.computed(it, "close") == 0 for it in buses), "control")
    cluster.isolate([*AREA, *buses])
    needs(lambda: all(record.held(it) == 0 for it in buses), "the fail-safes")
    cluster.await_leader()
    write("tags.csv", "bus", *(f"b{n}" for n in range(COUNT)))
    cluster.must("put tag --from tags.csv")
    saved, pu[0] = now(), 0.95
    time.sleep(8)
    heal()
    if not WITHOUT:
        cluster.cut([*AREA, *buses])
        time.sleep(6)
        heal()
    needs(lambda: all(record.computed(it) == 0 for it in buses), "the tags in force")
    return [
        f"{it['at'] - saved:.1f} s after its tag was saved, {it['device']} got {it['output']} = {it['value']}"
        for it in record.writes
        if it["at"] > saved and it["value"] > 0
    ]


main(story)
