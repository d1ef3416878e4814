"""A deploy drops `limit`, which leaves an inverter at its fail-safe of 3 kW and its gateway with no work. Later the operator gives
`poletop stop`. The inverter should go to 0. The stop never reaches it, and it keeps its 3 kW.

--without: the new program drops `limit` too, but still reads a voltage from that gateway.
"""

from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

TABLES = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
"""
BEFORE = """output limit(inverter; kw: number) at inverter.
failsafe limit(I, 3) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
AFTER = """output tap(feeder; step: number) at feeder.
failsafe tap(F, 0) if feeder(F, _).
"""
IDLE = "tap(F, 1) if feeder(F, _).\n"
BUSY = "input voltage(bus; pu: number) at bus.\ntap(F, 1) if bus(B, F, _), voltage(B, _).\n"


def story(poletop):
    cluster, inverter = Cluster(poletop), Inverter()
    cluster.init(
        feeder=["id,controller", "f1,p1"], bus=["id,feeder,controller", "b1,f1,p1"], inverter=["id,bus,rated_kw", "pv1,b1,5"]
    )
    cluster.wire("bus/b1", inverter.entry("pv1", "b1"))
    cluster.start(*cluster.controllers, "bus/b1", "feeder/f1")
    cluster.deploy(TABLES + BEFORE)
    needs(lambda: cluster.rows("limit").get("pv1", [])[:2] == [5, "rule"], "control")
    cluster.deploy(TABLES + AFTER + (BUSY if WITHOUT else IDLE), "--leave limit=unwritten")
    needs(lambda: inverter.percent() == 60, "the last fail-safe")
    sleep(6)
    stop = cluster.run("stop --reason crew")
    if not until(lambda: inverter.percent() == 0, 5):
        yield f"the inverter is at {inverter.percent():g}% 5 s after the stop, which said {stop.said}"
    elif not until(lambda: cluster.rows("limit")["pv1"][:2] == [0, "dropped"], 10):
        yield f"`watch` shows {cluster.rows('limit')} under the stop"


main(story)
