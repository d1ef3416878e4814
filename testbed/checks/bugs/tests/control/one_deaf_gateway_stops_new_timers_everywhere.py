"""One gateway can send but not receive. A deploy adds a timer and a latch, which read only the voltage of their own bus. At the healthy
gateways those were never commanded, so a limit stayed at full power under an over-voltage. One that restarted stayed in fail-safe.

--without: that gateway can neither send nor receive.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, until

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
output reactive(inverter; kvar: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
failsafe reactive(I, 0) if inverter(I, _).
peak(max V) if voltage(_, V).
reactive(I, V) if inverter(I, _), peak(V).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""
MORE = """state trip(inverter; x: 0..1 starts 0) at inverter.
hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 1) if hot(I).
limit(I, 2) if trip(I, 1).
limit(I, 0) if hot(I) for 2 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES)
    record = cluster.record
    needs(lambda: all(record.computed(f"inverter/i{n}") == 5 for n in range(3)), "control")
    cluster.cut(cluster.controllers, ["bus/b0"], both_ways=WITHOUT)
    sleep(5)
    cluster.deploy(TOLERANT_TABLES + PROGRAM + MORE, "")
    sleep(8)
    cluster.pu[2] = 1.2
    cluster.stop("bus/b1")
    cluster.start("bus/b1")
    if not until(lambda: (record.computed("inverter/i1"), record.computed("inverter/i2")) == (5, 0), 12):
        yield f"i2 has {record.state('inverter/i2')} at 1.2 pu, and the restarted i1 has {record.state('inverter/i1')}"


main(story)
