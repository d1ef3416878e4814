"""With no leader, b0 restarts on its own sound disk, and then reads 1.4 pu. Its `optional kept` latch cannot trip, and the others'
full power is renewed by `rule` without it.

--without: b0 does not restart.
"""

from time import sleep

from rig.grids.latches import Latches
from rig.story import WITHOUT, main

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(1) if trip(_, 1).
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), tripped(1).
"""


def story(poletop):
    cluster = Latches(poletop, PROGRAM)
    cluster.kill("s0", "s1")
    sleep(4)
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
    sleep(6)
    cluster.pu[0] = 1.4
    sleep(20)
    if cluster.record.computed("inverter/i2") == 5:
        yield "after 20 s at 1.4 pu, i2 has 5 kW by rule"


main(story)
