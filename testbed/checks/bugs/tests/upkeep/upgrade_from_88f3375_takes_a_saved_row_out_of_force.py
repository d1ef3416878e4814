"""Two rows of a fact are in force under 88f3375 after a deploy has widened its key. The upgrade takes the lasting one
out of force.

The earlier release is 88f3375. `--without` restarts that build, and does not upgrade.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, earlier_build, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact cap({columns} kw: number) at inverter.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 100) if power(I, _).
limit(I, Kw) if cap(I, _, Kw).
"""


def story(poletop):
    cluster = Cluster(earlier_build())
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM.format(columns="inverter; reason: text,"))
    cluster.must("put cap inverter=i1 reason=contract kw=5")
    cluster.must("put cap inverter=i1 reason=test kw=50 --for 8h")
    cluster.deploy(PROGRAM.format(columns="inverter, reason: text;"), "")
    needs(lambda: equipment.computed("inverter/i1") == 5, "both rows in force")
    print(f"before:\n{cluster.must('facts')}")
    cluster.stop(*nodes)
    cluster.poletop, since = cluster.poletop if WITHOUT else poletop, now()
    cluster.start(*nodes)
    needs(
        lambda: equipment.computed("inverter/i1") is not None and equipment.of("inverter/i1")[-1]["at"] > since,
        "control",
    )
    print(f"after:\n{cluster.must('facts')}")
    if equipment.computed("inverter/i1") != 5:
        yield f"with no change saved, the limit has gone from 5 to {equipment.computed('inverter/i1')}"


main(story)
