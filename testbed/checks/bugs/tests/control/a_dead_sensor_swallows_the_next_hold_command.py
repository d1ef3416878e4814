"""A latch is set by any high `optional` voltage, and reset by an off-delay. It gives a `hold` command. The high sensor dies for good, and the
latch resets. Long after, another bus goes high. The value returns though no reading has, so it is a new command. It is never written.

--without: the first sensor returns to normal instead of dying.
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
state on(inverter; x: 0..1 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
cold(I) if inverter(I, _), not high(1).
next on(I, 1) if inverter(I, _), high(1).
next on(I, 0) if cold(I) for 2 s, not high(1).
close(I, 1) if on(I, 1).
"""


def story(poletop):
    pu = [1.2, 1.0, 1.0]
    cluster = up(poletop, PROGRAM, pu)
    needs(lambda: cluster.record.value("inverter/i2", "close") == 1, "the first command")
    sleep(3)
    pu[0] = 1.0 if WITHOUT else None
    for n in (2, 3):
        sleep(10)
        pu[1], since = 1.2, now()
        sleep(5)
        if missed := [it for it in INVERTERS if not writes(cluster, it, since, "close")]:
            yield f"command {n} was never written to {missed}"
        pu[1] = 1.0


main(story)
