"""b0 dies, and its inverter is moved to b1, where it waits to be released. b2 then reads 1.2 pu. The `optional` latches of the
healthy gateways never trip, and their inverters keep full power by `rule`.

--without: the inverter is not moved.
"""

from time import sleep

from rig.grids.latches import held_device
from rig.story import WITHOUT, main

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, _), voltage(_, V), V > 1.1.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = held_device(poletop, PROGRAM, is_moved=not WITHOUT)
    record = cluster.record
    cluster.pu[2] = 1.2
    sleep(20)
    if record.computed("inverter/i2") == 5:
        yield "after 20 s at 1.2 pu, i2 has 5 kW by rule"


main(story)
