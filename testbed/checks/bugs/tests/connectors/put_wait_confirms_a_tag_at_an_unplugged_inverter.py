"""docs/safety.md: "Before you rely on a tag, use `poletop put --wait`", which exits with 4 unless every affected device follows the change.
A SunSpec inverter's cable to its gateway is out. It has reverted to its fail-safe of 1.5 kW, and `why` already says that its driver cannot write it.
A crew tags it with `put --wait`. The command says "In force at 1 of 1 device" and exits with 0, while the inverter goes on making 1.5 kW.
The check asks only which plan the gateway obeys, and never whether the write has arrived.

Right: it names the inverter, and exits with 4.
With --without, the cable stays in.
"""

import time

from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = """table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
fact   tag(inverter)               at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 4) if inverter(I, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster, inverter = Cluster(poletop, poles=[]), Inverter(701)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.wire("bus/b", inverter.entry("i1"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 4, "the limit")
    if not WITHOUT:
        inverter.is_on = False
        needs(lambda: "cannot write" in cluster.run("why i1").said, "the driver's trouble", gap=0.5)
    time.sleep(5)
    done = cluster.show("put tag inverter=i1 --wait 10s")
    time.sleep(5)
    if done.returncode == 0 and inverter.limit_kw() > 0:
        yield f"`put --wait` exited with 0, and the tagged inverter's limit is {inverter.limit_kw()} kW"


main(story)
