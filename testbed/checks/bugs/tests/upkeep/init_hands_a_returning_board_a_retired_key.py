"""A bus leaves the grid, all keys are rotated and retired, and the bus is put back. `init` exits with 0 and keeps its
retired key, so its gateway is refused for good.

`--without` leaves the bus in the grid meanwhile.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    whole = {"bus": ["id,controller", "a,p1", "b,p2"], "inverter": ["id,bus", "i1,a", "i3,b"]}
    cluster.init(**whole)
    if not WITHOUT:
        cluster.init(bus=whole["bus"][:-1], inverter=whole["inverter"][:-1])
    cluster.start(*cluster.controllers, "bus/a", *["bus/b"] * WITHOUT)
    a, b = equip(cluster, "bus/a", ["i1"]), equip(cluster, "bus/b", ["i3"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    cluster.must("rotate issue --all")
    needs(lambda: cluster.run("rotate retire --all --below 2").returncode == 0, "the old keys retired")
    cluster.init(**whole)
    cluster.start(*["bus/b"] * (not WITHOUT))
    cluster.deploy(PROGRAM)
    if not until(lambda: b.computed("inverter/i3") == 100, 35):
        yield "the gateway that `init` has just set up is never admitted"


main(story)
