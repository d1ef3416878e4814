"""Under a stop, a crew's tag is saved for i0. Only after "Saved" is the stop lifted. At every revision i0 is thus held
at 0, by one or the other. The lift reaches the gateway before the tag's plan is in force there, so the tagged
inverter is written full power, with the source `rule`. One pole has been dead for some seconds, and its standbys
serve. With --gateway, another bus's gateway is dead instead.

--without: the operator waits 6 s between the two commands.
"""

import sys
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input voltage(bus; pu: number) at bus optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, 10) if inverter(I, B), bus(B, F, _), peak(F, V), V < 1.05.
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "standard"
    )
    buses = [f"bus/b{n}" for n in range(4)]
    cluster.init(
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(4))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(4))],
    )
    cluster.start(*cluster.controllers, *buses)
    for n, bus in enumerate(buses):
        cluster.equip(bus, [bus, f"inverter/i{n}"], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(cluster.record.state(f"inverter/i{n}", "limit") == (10, "rule") for n in range(4)), "control")
    cluster.kill("bus/b3" if "--gateway" in sys.argv else "p0")
    time.sleep(10)
    shown = 0
    for n in range(3):
        device = f"inverter/i{n}"
        needs(lambda device=device: cluster.record.state(device, "limit") == (10, "rule"), "control")
        cluster.must("stop --reason 'crew on the way'")
        needs(lambda device=device: cluster.record.state(device, "limit")[0] == 0, "the stop")
        stopped = now()
        time.sleep(3)
        said = cluster.must(f"put tag inverter=i{n}").strip()
        saved = now()
        time.sleep(6 * WITHOUT)
        cluster.must("lift stop")
        time.sleep(6)
        writes = [
            (round(it["at"] - saved, 2), it["value"], it["source"], it["revision"])
            for it in cluster.record.of(device, "limit")
            if it["at"] > stopped
        ]
        print(f"{said} Then the lift. {device} was written (s after that, kW, source, revision): {writes}")
        shown += any(kw > 0 for _, kw, _, _ in writes)
    return shown > 0


main(story)
