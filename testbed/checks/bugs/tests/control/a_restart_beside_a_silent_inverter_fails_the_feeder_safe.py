"""A gateway restarts at once. One of its inverters is switched off, and its `optional` reading is awaited for 1.5 s, so the
gateway holds back the reading that it has of the other. An inverter of another gateway then fails safe.

--without: every inverter gives its reading.
"""

import time

from rig.equipment import equip
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _).
total(sum P) if power(_, P).
limit(I, S) if inverter(I, _), total(S).
"""


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole"}, "clean")
    cluster.init(bus=["id,controller", "a,p0", "b,p0"], inverter=["id,bus", "i1,a", "i2,b", "off,b"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    other = equip(cluster, "bus/a", ["i1"])
    equip(cluster, "bus/b", ["i2", "off"] if WITHOUT else ["i2"], {"off": 0})
    cluster.deploy(PROGRAM)
    failed = 0
    for _ in range(5):
        needs(lambda: other.computed("inverter/i1") == 6 == cluster.record.computed("inverter/i2"), "control")
        time.sleep(2)
        before = len(other.writes)
        cluster.kill("bus/b")
        time.sleep(0.2)
        cluster.start("bus/b")
        time.sleep(4)
        failed += any(it["source"] != "rule" for it in other.writes[before:])
    return failed > 1 and f"i1 failed safe in {failed} of 5 restarts of another gateway"


main(story)
