"""A `hold` command rests on a ramp that falls while no `optional` voltage is high. The voltage is high throughout, but its gateway
is cut off for 8 s. On its return, a healthy switch is given the command again, as a new one.

--without: a gateway whose voltage is normal is cut off.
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


PROGRAM = """input voltage(bus; pu: number) at bus optional.
state level(inverter; x: 0..3 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
cold(I) if inverter(I, _), not high(1).

rate level(I, 1) if inverter(I, _), not cold(I).
rate level(I, -0.25) if cold(I).
close(I, 1) if level(I, X), X > 2.
"""


def story(poletop):
    cluster = up(poletop, PROGRAM, [1.2, 1.0, 1.0])
    needs(lambda: cluster.record.value("inverter/i2", "close") == 1, "the command")
    sleep(4)
    since = now()
    cluster.isolate(["bus/b1" if WITHOUT else "bus/b0"])
    sleep(8)
    heal()
    sleep(5)
    return [f"written again: {it}" for it in cluster.record.of("inverter/i2", "close") if it["at"] > since]


main(story)
