"""An `optional kept` latch of i0 has tripped, and holds its feeder at 0. i0 is moved to another bus while its old
gateway is cut off for 4 s. Until the old one lets go, the latch is missing at the new one, which writes nothing. The
permit then brings both the latch and the right to write, and the new gateway writes i0 an answer that was made
without the latch: full power, with the source `rule`.

--without: the old gateway is not cut off, so the permit comes within a second.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(F) if trip(I, 1), inverter(I, B), bus(B, F, _).
limit(I, 10) if inverter(I, B), voltage(B, _).
limit(I, 0) if inverter(I, B), bus(B, F, _), tripped(F).
"""


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(2)}, "standard"
    )
    buses, device = [f"bus/b{n}" for n in range(3)], "inverter/i0"
    cluster.init(
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", *(f"b{n},f,p{n % 2}" for n in range(3))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(3))],
    )
    cluster.start(*cluster.controllers, *buses)
    pu = dict.fromkeys(buses, 1.0)
    for n, bus in enumerate(buses):
        cluster.equip(bus, {bus, device, f"inverter/i{n}"}, lambda bus=bus: {(bus, "voltage"): {"pu": pu[bus]}})
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.state(device, "limit") == (10, "rule"), "control")
    pu["bus/b0"] = 1.2
    needs(lambda: cluster.record.state(device, "limit") == (0, "rule"), "the trip")
    pu["bus/b0"] = 1.0
    time.sleep(3)
    shown = 0
    for old, new in ((0, 1), (1, 2), (2, 0)):
        began = now()
        if not WITHOUT:
            cluster.cut([buses[old]])
        cluster.must(f"grid put inverter id=i0 bus=b{new}")
        time.sleep(4)
        heal()
        time.sleep(3)
        needs(lambda: cluster.record.state(device, "limit") == (0, "rule"), "the latch again")
        writes = [
            (round(it["at"] - began, 2), it["value"], it["source"])
            for it in cluster.record.of(device, "limit")
            if it["at"] > began
        ]
        print("i0 was written (s after the move, kW, source):", writes)
        shown += any(kw > 0 for _, kw, _ in writes)
    return shown > 0


main(story)
