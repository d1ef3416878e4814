"""A gateway has 256 inverters, each of which is cut when its own frequency reading is high. All of them see the step in
one sample. The gateway does not notice, and the cut waits for the next renewal, which can be over a second away.

--without: the gateway has 255 inverters.
"""

import random
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input grid(inverter; hz: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, -1) if inverter(I, _).
limit(I, 5) if grid(I, _).
limit(I, 0) if grid(I, Hz), Hz > 60.5.
"""


def story(poletop):
    cluster = Network(
        poletop, {"s1": "a,substation", "s2": "a,substation", "s3": "a,substation", "p1": "a,pole"}, "clean"
    )
    inverters = [f"inverter/i{n}" for n in range(255 if WITHOUT else 256)]
    cluster.init(bus=["id,controller", "farm,p1"], inverter=["id,bus", *(f"{it[9:]},farm" for it in inverters)])
    cluster.start(*cluster.controllers, "bus/farm")
    hz, first_sent = [60], {}

    def measure():
        first_sent.setdefault(hz[0], now())
        return {(it, "grid"): {"hz": hz[0]} for it in inverters}

    cluster.equip("bus/farm", inverters, measure)
    cluster.deploy(PROGRAM)

    def all_have(kw):
        return all(cluster.record.state(it, "limit") == (kw, "rule") for it in inverters[::51])

    needs(lambda: all_have(5), "control")
    waits = []
    for step in range(30):
        time.sleep(random.uniform(2, 3))
        first_sent.clear()
        hz[0], kw = (60, 5) if step % 2 else (61, 0)
        until(lambda kw=kw: all_have(kw), 5)
        waits.append(round(cluster.record.of(inverters[0], "limit")[-1]["at"] - first_sent[hz[0]], 2))
    print(f"{len(inverters)} inverters. Seconds from the reading to the setpoint:", sorted(waits))
    return sum(it > 0.3 for it in waits) >= 5


main(story)
