"""An override of 0 kW is given, a gateway goes off, and the override is lifted. The keepers then come back from disks that are older
than the override. When the gateway is back, its inverter stays at 0 for good. No tool lists the override, and `lift` refuses it.

With --without the gateway is on at the lift.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, size, until

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""
DEVICE, KEEPERS = "inverter/i0", ("s0", "s1", "s2")


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed(DEVICE) == 5, "control")
    sleep(1)
    for keeper in KEEPERS:
        cluster.take_image(keeper)
    cluster.must(f"override crew limit --at-most 0 --on {DEVICE} --reason work")
    needs(lambda: record.value(DEVICE) == 0, "the override")
    sleep(1)
    if not WITHOUT:
        cluster.kill("bus/b0")
    cluster.must("lift crew")
    sleep(2)
    if WITHOUT:
        cluster.kill("bus/b0")
    cluster.kill(*KEEPERS)
    for keeper in KEEPERS:
        cluster.restore_image(keeper)
    cluster.start(*KEEPERS)
    cluster.await_leader()
    sleep(6)
    cluster.start("bus/b0")
    needs(lambda: record.computed(DEVICE) is not None, "control again")
    if not until(lambda: record.computed(DEVICE) == 5, 20):
        size(1)
        yield f"i0 still has {record.value(DEVICE)} kW, and `lift crew` says: {cluster.run('lift crew').said}"


main(story)
