"""No program claims a SunSpec inverter of 5 kW, whose installer has limited it to 1 kW. An operator gives `--at-most 3` on the whole grid.
That raises the inverter to 3 kW, unasked, and its lift to 5 kW.

Right: an `--at-most` raises nothing.
--without: there is no override.
"""

from time import sleep

from common import LIMIT
from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = f"""program flex.
table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
{LIMIT}failsafe limit(I, 2) if inverter(I, _, Rated), Rated > 5.
limit(I, 4) if inverter(I, _, Rated), Rated > 5.
"""


def story(poletop):
    cluster, claimed, other = Cluster(poletop, poles=[]), Inverter(701), Inverter(701)
    other.registers.update({other.value: 2000, other.switch: 1})
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus,rated_kw", "i1,b,6", "i2,b,5"])
    cluster.wire("bus/b", claimed.entry("i1"), other.entry("i2"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: claimed.limit_kw() == 4, "control")
    if not WITHOUT:
        cluster.show("override peak limit --at-most 3 --reason peak")
    sleep(4)
    during = other.limit_kw()
    if not WITHOUT:
        cluster.show("lift peak")
    sleep(4)
    if during > 1:
        yield f"`--at-most 3` raised a limit of 1 kW to {during} kW, and after the lift it is {other.limit_kw()} kW"


main(story)
