"""A model 704 inverter has a fail-safe of -1 kW, which its registers can only hold as 0. It follows a cap at once, but `put --wait` says that
it holds another value, and exits with 4.

Right: the cap is confirmed (Q91).
--without: the fail-safe is 0.
"""

from common import LIMIT
from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact cap(inverter; kw: number) at inverter.
{LIMIT}failsafe limit(I, {0 if WITHOUT else -1}) if inverter(I, _).
limit(I, 4) if inverter(I, _).
limit(I, Kw) if cap(I, Kw).
"""


def story(poletop):
    cluster, inverter = Cluster(poletop, poles=[]), Inverter(701)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i,b"])
    cluster.wire("bus/b", inverter.entry("i"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 4, "control")
    if cluster.show("put cap inverter=i kw=3 --wait 10s").returncode and inverter.limit_kw() == 3:
        yield "the inverter has its cap of 3 kW, and that is not confirmed"


main(story)
