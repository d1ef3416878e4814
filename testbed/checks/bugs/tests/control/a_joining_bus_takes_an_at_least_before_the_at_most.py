"""A feeder has an `--at-least` of 8 kW and an `--at-most` of 0, which beats it. A bus that runs at 1 kW is moved to that feeder.
It is given the lower bound first, and runs at 8 kW for a moment.

--without: there is no `--at-least`.
"""

from time import sleep

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _, _).
limit(B, 1) if bus(B, _, _).
"""


def story(poletop):
    nodes = {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole", "p1": "a,pole"}
    cluster, buses = Network(poletop, nodes, "standard"), [f"bus/b{n}" for n in range(6)]
    rows = ["b0,f,p0", *(f"b{n},g,p1" for n in range(1, 6))]
    cluster.init(feeder=["id,controller", "f,p0", "g,p1"], bus=["id,feeder,controller", *rows])
    cluster.start(*nodes, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: all(cluster.record.computed(it) == 1 for it in buses), "control")
    cluster.must("override crew limit --at-most 0 --on feeder/f --reason crew")
    if not WITHOUT:
        cluster.must("override boost limit --at-least 8 --on feeder/f --reason peak --yes")
    for bus in buses[1:]:
        since = now()
        cluster.must(f"grid put bus id={bus[4:]} feeder=f --yes")
        sleep(3)
        writes = [(it["value"], round(it["at"] - since, 3)) for it in cluster.record.of(bus) if it["at"] > since]
        if any(value > 1 for value, _ in writes):
            yield f"{bus} was written {writes}"


main(story)
