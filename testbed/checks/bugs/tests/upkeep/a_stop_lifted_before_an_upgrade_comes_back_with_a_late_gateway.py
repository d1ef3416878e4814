"""A stop is lifted while one gateway is off. The grid is then upgraded, and that gateway is started later. It spreads the stop, and
the other gateways' inverters go to 0 until the leader has listed the lift again. The earlier release is 1dd232bf.

With --without the stop is lifted after the upgrade.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, earlier_build, main, needs, now, size

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""
BYSTANDER = "inverter/i0"


def story(poletop):
    cluster = ThreeBuses(earlier_build(), PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: all(record.computed(it) == 5 for it in cluster.inverters), "control")
    cluster.must("stop --reason order")
    needs(lambda: all(record.value(it) == 0 for it in cluster.inverters), "the stop")
    sleep(1)
    cluster.kill("bus/b1")
    if not WITHOUT:
        cluster.must("lift stop")
        needs(lambda: record.computed(BYSTANDER) == 5, "the lift")

    cluster.stop("bus/b0", "bus/b2")
    cluster.stop(*cluster.controllers)
    cluster.poletop, cluster.edge = poletop, f"{poletop}-edge"
    cluster.start(*cluster.controllers)
    cluster.await_leader()
    cluster.start("bus/b0", "bus/b2")
    if WITHOUT:
        cluster.must("lift stop")
    needs(lambda: record.computed(BYSTANDER) == 5, "control after the upgrade")
    sleep(3)

    since = now()
    cluster.start("bus/b1")
    sleep(6)
    needs(lambda: all(record.computed(it) == 5 for it in cluster.inverters), "control everywhere")
    if any(it[0] == 0 for it in cluster.writes(BYSTANDER, since)):
        size(1)
        yield f"no stop is in force, and another gateway's inverter was written {cluster.writes(BYSTANDER, since)}"


main(story)
