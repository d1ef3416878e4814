"""A `kept` state counts 5 s of high voltage, and then holds the inverter at 0 for good. 15 s later its gateway is stopped cleanly, and its
board replaced. The keepers have no copy, so the inverter runs.

--without: the board is replaced a minute later.
"""

from rig.grids.latches import Latches
from rig.story import WITHOUT, main

PROGRAM = """state heat(inverter; s: 0..5 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
rate heat(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 5) if heat(I, S), S < 5.
limit(I, 0) if heat(I, 5).
"""


def story(poletop):
    cluster = Latches(poletop, PROGRAM)
    cluster.drive(1.2, 0, then_s=65 if WITHOUT else 15)
    cluster.stop("bus/b0")
    cluster.wipe("bus/b0")
    return cluster.lifts_at_a_start("it had tripped before a clean stop")


main(story)
