"""An inverter's own `kept` latch holds it at 1 kW. Its gateway starts with an empty disk and no leader, and reaches its hosts a little later.
It writes the declared fail-safe of 5 kW, and only then takes the latch that those hosts remember. Schedules and overrides bound that first write.

With --without the disk is kept.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 5) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 1) if trip(I, 1).
limit(I, 10) if inverter(I, B), voltage(B, _).
"""
GATEWAYS = ["bus/b0", "bus/b1", "bus/b2"]


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.2] * 3)
    needs(lambda: all(cluster.record.computed(it) == 1 for it in cluster.inverters), "the trips")
    cluster.pu[:] = [1.0] * 3
    sleep(2)
    cluster.kill("s0", "s1")
    since = now()
    for _ in range(2):
        cluster.kill(*GATEWAYS)
        if not WITHOUT:
            cluster.wipe(*GATEWAYS)
        cluster.isolate(GATEWAYS)
        cluster.start(*GATEWAYS)
        sleep(3)
        heal()
        sleep(4)
    for device in cluster.inverters:
        writes = cluster.writes(device, since)
        if any(it[0] > 1 for it in writes):
            yield f"{device} is latched, and was written {writes}"


main(story)
