"""A stop holds an inverter at 0. Its driver reads nothing back. Its gateway starts with a disk from before the stop, while its controllers
are down. That disk has an override below the fail-safe, `--at-most 1`. The inverter is written 1 kW, under the stop.

Right: it stays at 0.
--without: there is no such override.
"""

from time import sleep

from common import I0, told
from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, now, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 2) if inverter(I, _).
limit(I, 5) if inverter(I, _).
"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i0,b"])
    cluster.start(*cluster.controllers, "bus/b")
    site = Equipment(cluster, "bus/b", [I0], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: site.computed(I0) == 5, "control")
    if not WITHOUT:
        cluster.must("override cable limit --at-most 1 --reason rating")
    sleep(1)
    cluster.take_image("bus/b")
    cluster.must("stop --reason fire")
    needs(lambda: site.held(I0) == 0, "the stop")
    stopped = now()
    cluster.kill("bus/b", *cluster.controllers)
    cluster.restore_image("bus/b")
    cluster.start("bus/b")
    if until(lambda: site.held(I0), 8):
        return f"under the stop it was written (s, kW, source, revision): {told(site, I0, 'limit', stopped)}"


main(story)
