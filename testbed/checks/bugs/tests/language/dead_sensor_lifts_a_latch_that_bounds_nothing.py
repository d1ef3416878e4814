"""A high voltage trips a `kept` latch, which holds an inverter at 0 under `take min`. The voltage sensor, which only the latch reads, then
dies. The inverter is raised to its fail-safe of 1.5 kW. Before outputs failed safe by way of states, it stayed at 0.

It goes for a latch of the inverter's bus, for a latch of its neighbour, and for its own if the rule has another reading too.
Each should stay at 0.

--without: the latches are declared `stands`.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs

PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus, way: text) at bus.
input voltage(bus; pu: number) at bus.
input sun(inverter; kw: number) at inverter.
state bus_trip(bus; on: 0..1 starts 0) at bus kept{" stands" * WITHOUT}.
state trip(inverter; on: 0..1 starts 0) at inverter kept{" stands" * WITHOUT}.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _, _).
next bus_trip(B, 1) if voltage(B, V), V > 1.1.
next trip(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.1.
any_trip(B) if inverter(I, B, _), trip(I, 1).
limit(I, 4) if inverter(I, _, _).
limit(I, 0) if inverter(I, B, "bus"), bus_trip(B, 1).
limit(I, 0) if inverter(I, B, "neighbour"), any_trip(B).
limit(I, Sun * (1 - T)) if inverter(I, _, "own"), sun(I, Sun), trip(I, T).
"""
WAYS = ["bus", "neighbour", "own"]


def story(poletop):
    cluster = Cluster(poletop, poles=["p1"])
    cluster.init(bus=["id,controller", "b,p1"], inverter=["id,bus,way", *(f"{it},b,{it}" for it in WAYS)])
    cluster.start(*cluster.controllers, "bus/b")
    suns, voltage = {(f"inverter/{it}", "sun"): {"kw": 4} for it in WAYS}, {"pu": 1.0}
    site = Client(cluster, "bus/b", suns | {("bus/b", "voltage"): voltage})
    cluster.deploy(PROGRAM)
    needs(lambda: all(site.computed(f"inverter/{it}") == 4 for it in WAYS), "control")
    voltage["pu"] = 1.15
    needs(lambda: all(site.computed(f"inverter/{it}") == 0 for it in WAYS), "the trip")
    voltage["pu"] = 1.0
    sleep(2)
    site.readings = suns
    sleep(8)
    for way in WAYS:
        if site.held(f"inverter/{way}") != 0:
            yield f"the dead sensor has lifted the latch of `{way}`: {site.state(f'inverter/{way}')}"


main(story)
