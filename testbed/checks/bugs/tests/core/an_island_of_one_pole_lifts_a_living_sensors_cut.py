"""An `optional` reading of 1.1 pu at bus a holds its whole feeder at 0. A link fault leaves bus b's gateway and one pole, a standby host of the feeder,
able to reach only each other. Bus a's gateway lives, and every other host goes on hearing it. The links are perfect.

Right: "While a gateway is alive but its `optional` readings cannot be heard, the others do not simply do without them. Their outputs may stay or
tighten, and otherwise fail safe" (docs/gateway.md). Only a gateway that no host hears counts as dead.
Wrong: the pole, which hears no other controller at all, answers without bus a, and b's gateway believes it alone. Its inverter gets full power by rule
during the over-voltage, for as long as the fault lasts.

--without: b's gateway is cut off by itself, and fails safe.
"""

import time

from common import AREA, KEEPERS, told
from rig.equipment import Equipment
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, 10) if inverter(I, B), bus(B, F, _), peak(F, V), V > 0.5.
limit(I, 0) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.06.
"""
PU = {"a": 1.1, "b": 1.0, "c": 1.0}


def story(poletop):
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | AREA)
    record = cluster.record
    cluster.init(
        f"--keepers {','.join(KEEPERS)}",
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", "a,f,p0", "b,f,p1", "c,f,p0"],
        inverter=["id,bus", *(f"{it},{it}" for it in PU)],
    )
    cluster.start(*cluster.controllers, *(f"bus/{it}" for it in PU))
    for it, pu in PU.items():
        Equipment(cluster, f"bus/{it}", [f"bus/{it}", f"inverter/{it}"], lambda it=it, pu=pu: {(f"bus/{it}", "voltage"): {"pu": pu}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.state(f"inverter/{it}") == (0, "rule") for it in PU), "the cut")
    time.sleep(4)
    began = now()
    cluster.cut(["bus/b"] if WITHOUT else ["bus/b", "p1"])
    time.sleep(15)
    needs(lambda: record.state("inverter/c") == (0, "rule"), "the other hosts to hear bus a")
    writes = told(record, "inverter/b", "limit", began)
    print("bus b's inverter was written (s after the fault, kW, source, revision):", writes)
    return any(it[1] > 1 for it in writes) and f"bus a is alive, heard and at 1.1 pu, and bus b's inverter was written {writes}"


main(story)
