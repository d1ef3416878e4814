"""No program claims a SunSpec inverter of 5 kW, and a stop holds it at 0. The stop is lifted while the inverter is asleep, and its gateway
restarts, with its own disk, before it wakes. It keeps its limit of 0 for good, with no override in force.

Right: its limit is taken off when it is back.
--without: the gateway does not restart.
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
    other.is_on = False
    cluster.show("lift stop")
    sleep(6)
    if not WITHOUT:
        cluster.kill("bus/b")
        cluster.start("bus/b")
    sleep(3)
    other.is_on = True
    needs(lambda: claimed.limit_kw() == 4, "the lift")
    if not until(lambda: other.limit_kw() == 5, 15):
        cluster.show("status")
        yield f"15 s after its return, with no override in force, its limit is {other.limit_kw()} kW"


main(story)
