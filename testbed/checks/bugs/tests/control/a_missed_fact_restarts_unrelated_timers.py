"""An overvoltage timer of 12 s is running at each inverter. A fact that only ANOTHER timer reads is put and deleted while one gateway's link
is down for 1.5 s. That gateway's overvoltage timers start again, so its cut comes 9 s late.

--without: no link is down.
"""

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
fact off(inverter) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.05.
low(I) if inverter(I, B), voltage(B, V), V < 0.9, not off(I).
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 12 s.
limit(I, 3) if low(I) for 5 s.
"""


def story(poletop):
    pu = [1.0] * 3
    cluster = up(poletop, PROGRAM, pu)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in INVERTERS), "control")
    sleep(2)
    pu[:], since = [1.08] * 3, now()
    sleep(7)
    if not WITHOUT:
        cluster.isolate(["bus/b2"])
    cluster.must("put off inverter=i5")
    sleep(1.1)
    cluster.must("delete off inverter=i5")
    sleep(0.3)
    heal()
    sleep(16)
    for device in INVERTERS[:5]:
        if not any(value == 0 and at < 13.5 for value, _, at in writes(cluster, device, since)):
            yield f"after the voltage rose, {device} was written {writes(cluster, device, since)}"


main(story)
