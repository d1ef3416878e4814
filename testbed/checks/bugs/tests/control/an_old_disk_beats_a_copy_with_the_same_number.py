"""A latch trips, and the keepers have its copy. While there is no leader it is reset, the disk is imaged, and it trips again.
Long after a leader is back, the image is restored. It wins over the keepers' copy, which was right, and then replaces that.

--without: there is a leader throughout.
"""

import shutil
from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)

    def drive(pu, limit):
        cluster.pu[0] = pu
        needs(lambda: record.computed("inverter/i0") == limit, f"a limit of {limit}")
        cluster.pu[0] = 1.0
        sleep(2)

    drive(1.2, 0)
    if not WITHOUT:
        cluster.kill("s0", "s1")
    sleep(2)
    drive(0.8, 5)
    data = cluster.folder("bus/b0") / "data"
    shutil.copytree(data, "image", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    drive(1.2, 0)
    if not WITHOUT:
        cluster.start("s0", "s1")
    cluster.await_leader()
    sleep(10)
    cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    shutil.copytree("image", data)
    cluster.start("bus/b0")
    sleep(8)
    if record.computed("inverter/i0") == 5:
        yield "the latch had tripped, and i0 has 5 kW by rule"


main(story)
