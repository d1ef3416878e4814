"""A SunSpec model 704 inverter is cut to 0 by a rule, with its timer running towards the fail-safe of 1.5 kW. It then acknowledges writes
and ignores them. A stop is confirmed, since the limit reads back as 0. Its reversion value is still 1.5 kW, and
seconds later the inverter starts.

Right: an override "also bounds the value that the equipment reverts to by itself" (docs/overrides.md), so this one is not confirmed.
--without: the inverter obeys.
"""

from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

PROGRAM = """lease 20 s.
table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
input  voltage(bus; pu: number)    at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 4) if inverter(I, B), voltage(B, V), V <= 1.05.
limit(I, 0) if inverter(I, B), voltage(B, V), V > 1.05.
"""


def story(poletop):
    cluster, inverter = Cluster(poletop, poles=[]), Inverter(701, pu=1.08)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.wire("bus/b", inverter.entry("i1", "b"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 0, "the cut")
    sleep(1)
    inverter.ignores = not WITHOUT
    done = cluster.show("stop --reason fire")
    if done.returncode == 0 and until(lambda: inverter.limit_kw() > 0, 22):
        yield f"the stop was confirmed, and the inverter then went to {inverter.limit_kw()} kW"


main(story)
