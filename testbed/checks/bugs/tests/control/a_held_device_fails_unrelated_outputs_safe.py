"""b0 dies, and its inverter is moved to b1, where it waits to be released. `q` reads no state, and fails safe at every gateway.

--without: the inverter is not moved.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(1) if trip(_, 1).
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), tripped(1).
output q(inverter; kvar: number) at inverter take min.
failsafe q(I, 1) if inverter(I, _).
q(I, 5) if inverter(I, _).
q(I, 2) if inverter(I, _), voltage(_, V), V > 1.05.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    cluster.kill("bus/b0")
    sleep(4)
    if not WITHOUT:
        cluster.move("i0", "b1")
    sleep(12)
    if record.computed("inverter/i2", "q") != 5:
        yield f"q of i2 is {record.state('inverter/i2', 'q')}"


main(story)
