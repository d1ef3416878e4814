"""One bus of a feeder is over-voltage all the time, so the rules cut every inverter. The voltages are `optional`. The
links of all its gateways drop for a second or two. Just after they are back, inverters are written full power with
the source `rule`. A host has given its gateways up one by one, and answers with the first that it hears again. It
waits for the rest only if it had lost the very last.

--without: each outage lasts 4 s, so that the host has lost them all, and does wait.
"""

import itertools
import random
import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
input voltage(bus; pu: number) at bus optional.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
over(F) if voltage(B, V), bus(B, F, _), V > 1.05.
limit(B, 10) if bus(B, _, _).
limit(B, 2) if bus(B, F, _), over(F).
"""


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "clean"
    )
    buses = [f"bus/b{n}" for n in range(8)]
    cluster.init(
        feeder=["id,controller", "f,p0"], bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(8))]
    )
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.08 if bus == buses[-1] else 1}})
    cluster.deploy(PROGRAM)
    failed, trials = 0, 24 if WITHOUT else 36
    for _ in range(trials):
        needs(lambda: all(cluster.record.state(bus, "limit") == (2, "rule") for bus in buses), "control")
        time.sleep(random.uniform(1, 2.1))
        began = now()
        cluster.cut(buses, list(cluster.controllers))
        time.sleep(4 if WITHOUT else random.uniform(1, 1.8))
        heal()
        healed = now()
        time.sleep(2.5)
        lifted = []
        for bus in buses:
            writes = [it for it in cluster.record.of(bus, "limit") if it["at"] > began]
            lifted += [(a["at"] - healed, b["at"] - a["at"]) for a, b in itertools.pairwise(writes) if a["value"] == 10]
        saw = (
            f"{len(lifted)} of 8 were written 10 kW from {min(lifted)[0]:.2f} s after the heal, for up to {max(it[1] for it in lifted):.2f} s"
            if lifted
            else "none was lifted"
        )
        print(f"an outage of {healed - began:.1f} s: {saw}")
        failed += bool(lifted)
        if failed == 3:
            break
    print(f"{failed} outages lifted the cut")
    return failed > 0


main(story)
