"""b0's disk is imaged. A deploy renames a `kept` latch's column, and the latch then trips at i0. b0 dies, and i0 is moved to b1.
b0 comes back on the image, and hands over the image's starts, which replace the keepers' tripped copy.

--without: b0 comes back on an empty disk.
"""

import shutil
from time import sleep

from rig.grids.three_buses import TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """fact watched(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if watched(I), inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    others = [f"other-{hash(str(n)) % 10**12},b0" for n in range(150)]
    more = "".join(f"output spare_output_number_{n}(inverter; kw: number) at inverter hold.\nspare_output_number_{n}(I, 1) if trip(I, 1).\n" for n in range(40))

    globals()["PROGRAM"] += more
    cluster.init(inverter=["id,bus", "i0,b0", "i1,b1", "i2,b2", *others])
    cluster.deploy(TABLES + PROGRAM)
    cluster.must("put watched inverter=i0")
    sleep(5)
    data = cluster.folder("bus/b0") / "data"
    shutil.copytree(data, "image", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    cluster.deploy(TABLES + PROGRAM.replace("x: 0..1", "tripped: 0..1"))
    sleep(5)
    cluster.pu[0] = 1.2
    needs(lambda: record.computed("inverter/i0") == 0, "the trip")
    cluster.pu[0] = 1.0
    sleep(4)
    cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    cluster.move("i0", "b1")
    sleep(4)
    if not WITHOUT:
        shutil.copytree("image", data)
    cluster.start("bus/b0")
    sleep(8)
    if record.computed("inverter/i0") == 5:
        yield "the latch had tripped, and i0 has 5 kW by rule"


main(story)
