"""b0's disk is imaged. A deploy renames a `kept` latch's column, and the latch then trips at i0. b0 dies, and i0 is moved to b1.
b0 comes back on the image, and hands over the image's starts, which replace the keepers' tripped copy.

--without: b0 comes back on an empty disk.
"""

from time import sleep

from rig.grids.latches import LATCH, Latches
from rig.grids.three_buses import TABLES
from rig.story import WITHOUT, main

PROGRAM = "fact watched(inverter) at inverter.\n" + LATCH.replace("trip(I, 1) if", "trip(I, 1) if watched(I),")
# So that the new assignment comes after the permit.
BALLAST = "".join(
    f"output spare_output_number_{n}(inverter; kw: number) at inverter hold.\nspare_output_number_{n}(I, 1) if trip(I, 1).\n"
    for n in range(40)
)


def story(poletop):
    cluster = Latches(poletop, PROGRAM)
    others = [f"other-{hash(str(n)) % 10**12},b0" for n in range(150)]
    cluster.init(inverter=["id,bus", "i0,b0", "i1,b1", "i2,b2", *others])
    cluster.deploy(TABLES + PROGRAM + BALLAST)
    cluster.must("put watched inverter=i0")
    sleep(5)
    cluster.take_image("bus/b0")
    cluster.deploy(TABLES + PROGRAM.replace("x: 0..1", "tripped: 0..1") + BALLAST)
    sleep(5)
    cluster.drive(1.2, 0, then_s=4)
    cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    cluster.move("i0", "b1")
    sleep(4)
    if not WITHOUT:
        cluster.restore_image("bus/b0")
    return cluster.lifts_at_a_start("the latch had tripped")


main(story)
