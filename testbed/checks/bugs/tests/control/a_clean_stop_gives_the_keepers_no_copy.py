"""A `kept` state counts 5 s of high voltage, and then holds the inverter at 0 for good. 15 s later its gateway is stopped cleanly, and its
board replaced. The keepers have no copy, so the inverter runs.

--without: the board is replaced a minute later.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state heat(inverter; s: 0..5 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
rate heat(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 5) if heat(I, S), S < 5.
limit(I, 0) if heat(I, 5).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    cluster.pu[0] = 1.2
    needs(lambda: record.computed("inverter/i0") == 0, "the trip")
    cluster.pu[0] = 1.0
    sleep(65 if WITHOUT else 15)
    cluster.stop("bus/b0")
    cluster.wipe("bus/b0")
    cluster.start("bus/b0")
    sleep(8)
    if record.computed("inverter/i0") == 5:
        yield "it had tripped before a clean stop, and i0 has 5 kW by rule"


main(story)
