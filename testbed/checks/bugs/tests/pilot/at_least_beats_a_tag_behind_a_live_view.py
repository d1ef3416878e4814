"""A tag holds an inverter at 0 through a view that also takes a reading. An `--at-least` switches that inverter on with
no question, since only static views are searched for facts.

--without: the view takes no reading.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
view barred(inverter) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 10) if inverter(I, _).
limit(I, 0) if barred(I).
barred(I) if tag(I).
"""
TRIP = "barred(I) if inverter(I, _), power(I, P), P > 50.\n"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b,p1"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    equipment = equip(cluster, "bus/b", ["i1"])
    cluster.deploy(PROGRAM + ("" if WITHOUT else TRIP))
    cluster.must("put tag inverter=i1")
    needs(lambda: equipment.computed("inverter/i1") == 0, "the tag")
    cluster.show("override support limit --at-least 4 --reason peak", "operate")
    return until(lambda: equipment.held("inverter/i1") > 0, 2) and "the tagged i1 runs, and nothing was asked"


main(story)
