"""Nothing fails. A deploy gives the buses of feeder f to another pole, which also has feeder g. Some 4.5 s earlier
a fact was put for g alone. The gateways of f take it for a change that they have missed, whose 5 s are nearly over. So
they leave the old plan before the new one can answer, and fail safe.

--without: the fact is put two seconds earlier still.
"""

import time

from rig.grids.network import Network
from rig.story import WITHOUT, background, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
fact cap(feeder; kw: number) at feeder.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(B, 10) if bus(B, F, _), peak(F, V), V < 1.05.
limit(B, Kw) if bus(B, F, _), peak(F, _), cap(F, Kw).
"""
MOVING = [f"f{n}" for n in range(4)]


def buses_with(pole):
    return ["id,feeder,controller", "g0,g,p1", "h0,h,p2", *(f"{it},f,{pole}" for it in MOVING)]


def story(poletop):
    controllers = dict.fromkeys(["s1", "s2", "s3"], "a,substation") | dict.fromkeys(["p1", "p2"], "a,pole")
    cluster = Network(poletop, controllers, "standard")
    buses, record = [f"bus/{it}" for it in ["g0", "h0", *MOVING]], cluster.record
    cluster.init(feeder=["id,controller", "f,s1", "g,s1", "h,s1"], bus=buses_with("p2"))
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
    time.sleep(5)
    for turn, (pole, other) in enumerate([("p1", "g"), ("p2", "h")] * 2):
        cluster.init(bus=buses_with(pole))
        began = now()
        background(cluster.must, f"put cap feeder={other} kw={20 + turn}")
        time.sleep(4.35 + 0.05 * turn + 2 * WITHOUT)
        cluster.must("deploy --grid cluster/grid --yes")
        time.sleep(4)
        if lost := sorted({it["device"] for it in record.writes if it["at"] > began and it["source"] != "rule"}):
            yield f"as f went to {pole}, these failed safe: {', '.join(lost)}"


main(story)
