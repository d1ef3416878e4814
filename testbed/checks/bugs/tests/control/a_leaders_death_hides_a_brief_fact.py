"""A fact that trips a latch is put and deleted just after another save. The leader dies once all three are saved. The latch never trips.

--without: the leader lives.
"""

from time import sleep

from rig.grids.network import Network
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


PROGRAM = """input voltage(bus; pu: number) at bus optional.
fact press(inverter) at inverter.
fact cap(inverter; kw: number) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
top(max V) if voltage(_, V).
next trip(I, 1) if press(I).
next trip(I, 1) if inverter(I, _), top(V), V > 1.1.
limit(I, 5) if inverter(I, _), top(V), V < 2.
limit(I, K) if cap(I, K).
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    pu = [1.0] * 3
    cluster = up(poletop, PROGRAM, pu)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in INVERTERS), "control")
    for n in (0, 2):
        sleep(4)
        leader, since = cluster.leader(), now()
        cluster.must(f"put cap inverter=i{n} kw=9")
        cluster.must(f"put press inverter=i{n}")
        cluster.must(f"delete press inverter=i{n}")
        if not WITHOUT:
            cluster.kill(leader)
        sleep(8)
        if cluster.record.computed(INVERTERS[n]) != 0:
            yield f"i{n} was written {writes(cluster, INVERTERS[n], since)}"
        if not WITHOUT:
            cluster.start(leader)


main(story)
