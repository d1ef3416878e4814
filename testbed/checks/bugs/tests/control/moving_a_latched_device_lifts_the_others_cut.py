"""A tripped `kept optional` latch at i0 holds every inverter at 0. i0 is moved to another bus, with no fault. The other
inverters get full power for a moment, and a `hold` switch is closed.

--without: i1, whose latch has not tripped, is moved instead.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
output close(inverter; on: number) at inverter hold.
failsafe limit(I, 0) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(1) if trip(_, 1).
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), tripped(1).
close(I, 1) if inverter(I, _), not tripped(1).
close(I, 0) if inverter(I, _), tripped(1).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.2, 1.0, 1.0])
    needs(lambda: cluster.record.computed("inverter/i2") == 0, "the trip")
    sleep(2)
    cluster.pu[0] = 1.0
    sleep(3)
    for bus in ("b2", "b1", "b2") if WITHOUT else ("b1", "b0", "b1"):
        cluster.move("i1" if WITHOUT else "i0", bus)
        sleep(5)
        for output in ("limit", "close"):
            if any(values := cluster.values_since_the_move("inverter/i2", output)):
                yield f"after the move to {bus}, the {output} of i2 was written {values}"


main(story)
