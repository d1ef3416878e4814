"""`why --at` blames the controller for a fail-safe that came of a gap in the schedule, and a healthy voltage for a crew's cap.

`--without` lets the gap outlast the period, and keeps the voltage at 1.0.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, stamp, write

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact cap(inverter; kw: number) at inverter.
schedule envelope(inverter; kw: 0..1000) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, K) if envelope(I, K).
limit(I, K) if cap(I, K).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "a,f1,p1"],
        inverter=["id,bus,rated_kw", "i1,a,9", "i2,a,9"],
    )
    cluster.configure("bus/a", trust_clock=True)
    cluster.start(*cluster.controllers, "bus/a")
    Client(cluster, "bus/a", {("bus/a", "voltage"): {"pu": 1.0 if WITHOUT else 1.042}}, ["inverter/i1", "inverter/i2"])
    cluster.deploy(PROGRAM)
    cluster.must("put cap inverter=i2 kw=0")
    cluster.historian("--period 10s --look 1s")
    period = (time.time() // 10 + 4) * 10
    spans = [("i1", -999, 2), ("i1", 12 if WITHOUT else 7, 999), ("i2", -999, 999)]
    write("rows.csv", "inverter,from,until,kw", *(f"{it},{stamp(period + a)},{stamp(period + b)},9" for it, a, b in spans))
    cluster.must("schedule envelope --from rows.csv")
    time.sleep(period + 15 - time.time())
    gap, cap = (cluster.ask(f"why {it} --at {stamp(period + 5)}")["summary"] for it in ("i1", "i2"))
    print(gap, cap, sep="\n")
    if "envelope" not in gap:
        yield "i1 had no row, and the history blames its controller"
    if "reached" in cap:
        yield "i2 was capped by a fact, and the history names a voltage, which the program does not read"


main(story)
