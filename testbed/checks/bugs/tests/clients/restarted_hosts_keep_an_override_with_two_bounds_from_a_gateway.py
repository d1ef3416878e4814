"""While a gateway is cut off, `--at-most 2 --at-least 0.5` is saved, and its neighbour obeys. The keepers die, and the area's
controllers restart. They get the override back from the neighbour, but pass it to nobody, since it has a lower bound. So the
gateway returns to the rules' 8 kW, and keeps that.

With --leader the keepers are only cut off, and return with the gateway. In about one turn of six it then has 8 kW for a moment.
--without: the override has only its upper bound.
"""

import sys
from time import sleep

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _).
limit(B, 8) if voltage(B, _).
"""
KEEPERS = ["s0", "s1", "s2"]
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}
HAS_A_LEADER = "--leader" in sys.argv


def story(poletop):
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | AREA, "standard")
    away, sound = buses = ["bus/away", "bus/sound"]
    record = cluster.record
    cluster.init(f"--keepers {','.join(KEEPERS)}", bus=["id,controller", "away,p0", "sound,p0"])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    for _ in range(8 if HAS_A_LEADER else 1):
        needs(lambda: all(record.computed(it) == 8 for it in buses), "8 kW")
        sleep(2)
        cluster.isolate([away])
        sleep(2.5)
        cluster.must(f"override band limit --at-most 2 {'' if WITHOUT else '--at-least 0.5'} --reason test")
        needs(lambda: record.computed(sound) == 2, "the override")
        cluster.kill(*AREA, *([] if HAS_A_LEADER else KEEPERS))
        cluster.isolate([away, *KEEPERS])
        cluster.start(*AREA)
        sleep(5)
        began = now()
        heal()
        needs(lambda: record.computed(away), "its return")
        sleep(3)
        if raised := [it["value"] for it in record.of(away) if it["at"] > began and it["value"] > 2]:
            yield f"it was written {raised[0]} kW, and 3 s after its return has {record.state(away)}"
        if HAS_A_LEADER:
            cluster.must("lift band")


main(story)
