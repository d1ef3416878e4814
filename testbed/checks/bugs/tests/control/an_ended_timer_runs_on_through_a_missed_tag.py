"""An inverter may run once it has been untagged, at a good voltage, for 8 s. A tag is put, and deleted 1.1 s later, while one gateway's link is down
for 1.5 s. The others stop for 8 s. That gateway is told that it missed a change of the atom, but its inverters run on.

--without: no link is down.
"""

import sys
from time import sleep

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

TABLES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
"""
INVERTERS = [f"inverter/i{n}" for n in range(6)]


def up(poletop, program, pu):
    """Three buses with two inverters each. `pu` has each bus's voltage, or None while its sensor is silent."""
    nodes = {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole", "p1": "a,pole"}
    cluster = Network(poletop, nodes, "clean")
    cluster.init(
        bus=["id,controller", "b0,p0", "b1,p0", "b2,p1"], inverter=["id,bus", *(f"i{n},b{n % 3}" for n in range(6))]
    )
    for n, bus in enumerate(["bus/b0", "bus/b1", "bus/b2"]):
        cluster.start(bus)
        cluster.equip(bus, [bus, *INVERTERS], lambda n=n, bus=bus: {(bus, "voltage"): {"pu": pu[n]}} if pu[n] else {})
    cluster.start(*nodes)
    cluster.deploy(TABLES + program)
    return cluster


def writes(cluster, device, since, output="limit"):
    found = [it for it in cluster.record.of(device, output) if it["at"] > since]
    return [(it["value"], it["source"], round(it["at"] - since, 2)) for it in found]


PROGRAM = """input voltage(bus; pu: number) at bus.
fact tag(; x: number) everywhere.
output limit(inverter; kw: number) at inverter take max.
failsafe limit(I, 0) if inverter(I, _).
good(I) if inverter(I, B), voltage(B, V), V < 1.05, not tag(_).
limit(I, 0) if inverter(I, _).
limit(I, 5) if good(I) for 8 s.
"""


def story(poletop):
    cluster = up(poletop, PROGRAM, [1.0] * 3)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in INVERTERS), "control")
    sleep(2)
    if not WITHOUT:
        cluster.isolate(["bus/b2"])
    since = now()
    cluster.must("put tag x=1")
    sleep(0 if "quick" in sys.argv else 1.1)
    cluster.must("delete tag")
    sleep(0.4)
    heal()
    sleep(6)
    print({it: writes(cluster, it, since) for it in INVERTERS[:3]})
    for device in INVERTERS:
        if cluster.record.computed(device) == 5:
            yield f"6.4 s after the delete, {device} has 5 kW by rule"


main(story)
