"""An `optional` reading of 1.1 pu at bus a holds its whole feeder at 0. A link fault leaves bus b's gateway and the area's substation controller
able to reach only each other. Bus a's gateway lives, and every other host goes on hearing it.

Right: while a gateway is alive, the others do not do without its readings. Their outputs may stay or tighten, and otherwise fail safe.
Wrong: that controller takes bus a for dead, and b's inverter gets full power by rule during the over-voltage.

--without: b's gateway is cut off with a pole instead.
"""

from time import sleep

from common import AREA, KEEPERS, told
from rig.equipment import Client
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now, until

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
        Client(cluster, f"bus/{it}", {(f"bus/{it}", "voltage"): {"pu": pu}}, [f"inverter/{it}"])
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.state(f"inverter/{it}") == (0, "rule") for it in PU), "the cut")
    sleep(4)
    began = now()
    cluster.cut(["bus/b", "p1" if WITHOUT else "s3"])
    if until(lambda: record.computed("inverter/b") == 10, 15):
        return f"bus a is alive and at 1.1 pu, and b's inverter was written {told(record, 'inverter/b', 'limit', began)}"


main(story)
