"""The changelog says that the historian may be upgraded before the others. It then raises no alarm about the grid.

The earlier release is ca7f9eb1. With that of 88f3375 the historian also records nothing, and those minutes are lost
when the gateways are upgraded. `--without` restarts the earlier historian, and does not upgrade it.
"""

import csv
import os
import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, earlier_build, main, needs

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, Rated) if inverter(I, B, Rated), voltage(B, _).
alarm high(bus) at bus.
high(B) if voltage(B, V), V > 1.1.
"""
HISTORIAN = "historian history --look 1s --period 2s"


def story(poletop):
    before = earlier_build()
    os.environ["POLETOP_HISTORIAN"] = "127.0.0.1:7450"
    cluster = Cluster(before)
    cluster.init(
        feeder=["id,controller", "f1,p1"],
        bus=["id,feeder,controller", "a,f1,p1"],
        inverter=["id,bus,rated_kw", "i1,a,4000"],
    )
    cluster.start(*cluster.controllers, "bus/a")
    voltage = {"pu": 1.02}
    equipment = Equipment(
        cluster,
        "bus/a",
        ["bus/a", "inverter/i1"],
        lambda: {("bus/a", "voltage"): dict(voltage), ("inverter/i1", "power"): {"kw": 3600}},
    )
    cluster.deploy(PROGRAM)
    cluster.spawn("historian", HISTORIAN)
    needs(lambda: equipment.computed("inverter/i1") == 4000, "control")

    def energy():
        rows = list(csv.DictReader(cluster.run("report --by customer --csv").stdout.splitlines()))
        return float(rows[0]["energy_kwh"] or 0) if rows else 0

    needs(lambda: energy() > 4, "a record")

    cluster.stop("historian")
    cluster.spawn("historian", HISTORIAN, program=before if WITHOUT else poletop)
    time.sleep(3)
    voltage["pu"], first = 1.15, energy()
    time.sleep(30)
    alarms, recorded = cluster.must("alarms"), energy() - first
    print(alarms)
    if "high: bus a" not in alarms:
        yield "30 s at 1.15 pu have raised neither the program's alarm nor the built-in one"
    if recorded < 15:
        yield f"of the 30 kWh of those 30 s, {recorded:.0f} are recorded"


main(story)
