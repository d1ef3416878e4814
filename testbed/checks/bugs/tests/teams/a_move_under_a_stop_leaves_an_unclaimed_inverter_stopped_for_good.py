"""No program claims a SunSpec inverter of 5 kW, and a stop holds it at 0. It is moved to another gateway, which takes that 0 for its own limit. It stays off after the lift.

Right: the lift gives it the limit that it had before the stop.
--without: it does not move.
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
    cluster.init(bus=["id,controller", "b,s1", "c,s1"], inverter=["id,bus,rated_kw", "i1,b,6", "i2,b,5", "i3,c,6"])
    cluster.wire("bus/b", claimed.entry("i1"), other.entry("i2"))
    cluster.wire("bus/c", Inverter(701).entry("i3"), other.entry("i2"))
    cluster.start(*cluster.controllers, "bus/b", "bus/c")
    cluster.deploy(PROGRAM)
    needs(lambda: claimed.limit_kw() == 4, "control")
    cluster.show("stop --reason fire")
    needs(lambda: other.limit_kw() == 0, "the stop")
    if not WITHOUT:
        cluster.must("grid put inverter id=i2 bus=c rated_kw=5")
    sleep(10)
    cluster.show("lift stop")
    needs(lambda: claimed.limit_kw() == 4, "the lift")
    if not until(lambda: other.limit_kw() == 5, 12):
        cluster.show("status")
        yield f"12 s after the lift, with no override in force, its limit is {other.limit_kw()} kW"


main(story)
