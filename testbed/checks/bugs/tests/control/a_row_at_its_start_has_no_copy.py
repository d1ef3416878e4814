"""A latch `starts 1`, and nobody has reset it. b0 loses its disk, and before it is back a deploy makes it `starts 0`.
The other inverters stay latched, and b0's runs.

--without: b0 keeps its disk.
"""

from time import sleep

from rig.grids.three_buses import TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 1) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 0, "control")
    sleep(2)
    cluster.kill("bus/b0")
    if not WITHOUT:
        cluster.wipe("bus/b0")
    cluster.deploy(TABLES + PROGRAM.replace("starts 1", "starts 0"))
    sleep(4)
    cluster.start("bus/b0")
    sleep(8)
    if record.computed("inverter/i0") == 5:
        yield "nobody reset its latch, and i0 has 5 kW by rule"


main(story)
