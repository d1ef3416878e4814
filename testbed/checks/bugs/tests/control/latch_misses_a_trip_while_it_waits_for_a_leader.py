"""An area has lost its uplink. Its sensor's gateway is paused for 4 s. From 4 s after that, the voltage is 1.2 for 8 s, and every
reading arrives. The latch, at another gateway, is waiting for a leader's word, so it drops each `next`. But it is still reported as
sound, so the limit that reads it stays at full power all through, and the trip is lost for good.

--without: no pause.  --dead-keepers: two of three keepers are killed in place of the cut.
"""

import signal
import sys
import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table head(id; bus) at bus.
input voltage(head; pu: number) at head.
output limit(inverter; kw: number) at inverter.
state tripped(inverter; x: 0..1 starts 0) at inverter kept.
failsafe limit(I, 0) if inverter(I, _).
next tripped(I, 1) if inverter(I, B), bus(B, C), bus(B2, C), head(H, B2), voltage(H, V), V > 1.1.
limit(I, 10 - 10 * X) if tripped(I, X).
"""
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    buses, head, record = ["bus/b0", "bus/b1"], {"pu": 1.0}, cluster.record
    cluster.init(
        "--keepers s0,s1,s2", bus=["id,controller", "b0,p0", "b1,p0"], inverter=["id,bus", "i1,b1"], head=["id,bus", "h,b0"]
    )
    cluster.start(*cluster.controllers, *buses)
    cluster.equip("bus/b0", ["head/h"], lambda: {("head/h", "voltage"): head})
    cluster.equip("bus/b1", ["inverter/i1"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed("inverter/i1") == 10, "control")
    time.sleep(2)
    if "--dead-keepers" in sys.argv:
        cluster.kill("s0", "s1")
    else:
        cluster.cut([*AREA, *buses])
    time.sleep(1)
    if not WITHOUT:
        cluster.send(signal.SIGSTOP, "bus/b0")
        time.sleep(4)
        cluster.send(signal.SIGCONT, "bus/b0")
    time.sleep(4)
    head["pu"] = 1.2
    time.sleep(8)
    during, head["pu"] = record.state("inverter/i1"), 1.0
    time.sleep(6)
    heal()
    time.sleep(3)
    after = record.state("inverter/i1")
    return (during[0] or after[0]) and f"after 8 s at 1.2 pu the limit was {during}, and 9 s later {after}"


main(story)
