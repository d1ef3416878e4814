"""No program claims a SunSpec inverter of 5 kW, and a stop holds it at 0. Its gateway restarts with an empty disk, and takes that 0 for the
inverter's own limit. The stop is lifted, and it keeps its limit of 0.

Right: the lift takes its limit off.
--without: the gateway keeps its disk.
"""

from time import sleep

from common import LIMIT
from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

PROGRAM = f"""program flex.
table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
{LIMIT}failsafe limit(I, 2) if inverter(I, _, Rated), Rated > 5.
limit(I, 4) if inverter(I, _, Rated), Rated > 5.
"""


def story(poletop):
    cluster, claimed, other = Cluster(poletop, poles=[]), Inverter(701), Inverter(701)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus,rated_kw", "i1,b,6", "i2,b,5"])
    cluster.wire("bus/b", claimed.entry("i1"), other.entry("i2"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: claimed.limit_kw() == 4, "control")
    cluster.show("stop --reason fire")
    needs(lambda: other.limit_kw() == 0, "the stop")
    cluster.kill("bus/b")
    if not WITHOUT:
        cluster.wipe("bus/b")
    cluster.start("bus/b")
    sleep(8)
    cluster.show("lift stop")
    needs(lambda: claimed.limit_kw() == 4, "the lift")
    if not until(lambda: other.limit_kw() == 5, 8):
        cluster.show("status")
        yield f"8 s after the lift, with no override in force, its limit is {other.limit_kw()} kW"


main(story)
