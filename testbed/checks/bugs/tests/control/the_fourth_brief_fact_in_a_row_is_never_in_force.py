"""A script trips the latches of six inverters in turn, each with a put and at once a delete of its own row. All twelve are saved,
but the later latches never trip.

--without: it waits 2 s between inverters.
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


PROGRAM = """input voltage(bus; pu: number) at bus.
fact press(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
top(max V) if voltage(_, V).
next trip(I, 1) if press(I).
limit(I, 5) if inverter(I, _), top(V), V < 2.
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = up(poletop, PROGRAM, [1.0] * 3)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in INVERTERS), "control")
    sleep(3)
    since = now()
    for n in range(6):
        cluster.must(f"put press inverter=i{n}")
        cluster.must(f"delete press inverter=i{n}")
        sleep(2 * WITHOUT)
    print(f"the saves took {now() - since:.1f} s")
    sleep(8)
    for device in INVERTERS:
        if cluster.record.computed(device) != 0:
            yield f"{device} was written {writes(cluster, device, since)}"


main(story)
