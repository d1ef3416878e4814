"""A grid-wide timer, which `feeder/f` in area a keeps, has ended and holds every inverter at 0. Area a then can send but not receive.
Its gateway still has answers, from its own site, but they cannot show the atom. It resets the timer, and the other areas get full power.

--without: the area can neither send nor receive.
"""

from time import sleep

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _).
hot(F) if feeder(F, _), voltage(_, V), V > 1.1.
limit(B, 5) if bus(B, _).
limit(B, 0) if bus(B, _), hot(F) for 2 s.
"""


def story(poletop):
    nodes = {f"{kind[0]}{area}": f"{area},{kind}" for area in "abc" for kind in ("substation", "pole")}
    cluster, buses = Network(poletop, nodes, "clean"), ["bus/a", "bus/b", "bus/c"]
    cluster.init(feeder=["id,controller", "f,pa"], bus=["id,controller", "a,pa", "b,pb", "c,pc"])
    cluster.start(*nodes, *buses, "feeder/f")
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.2}})
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.computed("bus/c") == 0, "the timer's end")
    sleep(2)
    since = now()
    cluster.cut(["sb", "pb", "sc", "pc"], ["sa", "pa"], both_ways=WITHOUT)
    sleep(20)
    writes = [(it["value"], it["source"], round(it["at"] - since, 1)) for it in cluster.record.of("bus/c")]
    if any(value == 5 and at > 0 for value, _, at in writes):
        yield f"at 1.2 pu, bus/c was written {[it for it in writes if it[2] > 0][:12]}"


main(story)
