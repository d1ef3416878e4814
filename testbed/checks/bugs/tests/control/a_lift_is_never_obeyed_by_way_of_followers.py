"""An area reaches two of three keepers, but not the leader. Facts and the stop get through by way of the followers. The lift does not,
for as long as the cut lasts, and `lift` exits with 0.

--without: no cut.
"""

from rig.grids.network import Network
from rig.grids.tagged import AREA, PROGRAM
from rig.story import WITHOUT, main, needs, time_until


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    bus, record = "bus/b0", cluster.record
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, bus)
    cluster.equip(bus, [bus], lambda: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed(bus) == 10, "control")
    if not WITHOUT:
        cluster.cut([*AREA, bus], [cluster.leader()])
    cluster.show("stop --reason order")
    needs(lambda: record.held(bus) == 0, "the stop")
    cluster.show("lift stop")
    took = time_until(lambda: record.computed(bus) == 10, 40)
    print("the lift took", took)
    cluster.show("overrides")
    cluster.show("status")
    cluster.show("watch limit --once")
    return not took and "b0 is still stopped 40 s after the lift"


main(story)
