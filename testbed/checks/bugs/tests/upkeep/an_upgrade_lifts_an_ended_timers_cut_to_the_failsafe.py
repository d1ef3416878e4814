"""A timer has ended, and holds an inverter at 0. The grid is upgraded, and the inverter then has its fail-safe of 1 kW until the timer
has counted its whole time again. The earlier release is 1dd232bf, whose disk does not say which timers had ended.

With --without the grid starts on this release.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, earlier_build, main, needs, now, size

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 10 s.
"""
DEVICE, GATEWAYS = "inverter/i0", ("bus/b0", "bus/b1", "bus/b2")


def story(poletop):
    cluster = ThreeBuses(poletop if WITHOUT else earlier_build(), PROGRAM, [1.2, 1.0, 1.0])
    needs(lambda: cluster.record.computed(DEVICE) == 0, "the cut")
    sleep(2)
    cluster.stop(*GATEWAYS)
    cluster.stop(*cluster.controllers)
    since = now()
    cluster.poletop, cluster.edge = poletop, f"{poletop}-edge"
    cluster.start(*cluster.controllers)
    cluster.await_leader()
    cluster.start(*GATEWAYS)
    needs(lambda: cluster.record.computed(DEVICE) == 0, "the timer's second end")
    if most := max(it[0] for it in cluster.writes(DEVICE, since)):
        size(most)
        yield f"the voltage never dipped, and it was written {cluster.writes(DEVICE, since)}"


main(story)
