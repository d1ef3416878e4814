"""A stop holds a battery at 0, and its driver reads that back. Its gateway starts with a disk from before the stop, while its controllers
are down. That disk has a loose override, `--at-most 8`. The battery is written its fail-safe of 2 kW, under the stop, though the driver
says that it holds 0. docs/overrides.md allows that only "at equipment that cannot be read back".

Right: it stays at 0.
--without: there is no such override.
"""

from time import sleep

from common import ReadsBack, told
from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
table battery(id; bus) at bus.
output discharge(battery; kw: number) at battery stop 0.
failsafe discharge(B, 2) if battery(B, _).
discharge(B, 5) if battery(B, _).
"""
BATTERY = "battery/b1"


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], battery=["id,bus", "b1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    battery = ReadsBack(cluster, "bus/b", [BATTERY], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: battery.computed(BATTERY, "discharge") == 5, "control")
    if not WITHOUT:
        cluster.must("override cable discharge --at-most 8 --reason rating")
    sleep(1)
    cluster.take_image("bus/b")
    cluster.must("stop --reason fire")
    needs(lambda: battery.held(BATTERY, "discharge") == 0, "the stop")
    stopped = now()
    cluster.kill("bus/b", *cluster.controllers)
    cluster.restore_image("bus/b")
    cluster.start("bus/b")
    sleep(6)
    writes = told(battery, BATTERY, "discharge", stopped)
    return any(it[1] for it in writes) and f"under the stop it was written (s, kW, source, revision): {writes}"


main(story)
