"""The program of an earlier story, which is fixed, with an unrelated integrator and `hold` output beside it. The voltage is high throughout, but its
gateway is cut off for 8 s. On its return, the latch's command is given to a healthy switch again, as a new one.

--without: there is no integrator.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """state on(inverter; x: 0..1 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
cold(I) if inverter(I, _), not high(1).
off(I) if cold(I) for 2 s.
next on(I, 1) if inverter(I, _), high(1).
next on(I, 0) if off(I), not high(1).
close(I, 1) if on(I, 1).
""" + (not WITHOUT) * """state heat(inverter; x: -9999..9999 starts 0) at inverter.
output fan(inverter; x: number) at inverter hold.
rate heat(I, 1) if inverter(I, _), high(1).
rate heat(I, -3 * Y) if cold(I), heat(I, Y).
fan(I, 1) if heat(I, Y), Y > 2.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.2, 1.0, 1.0], TOLERANT_TABLES, inverters=6)
    needs(lambda: cluster.record.value("inverter/i2", "close") == 1, "the command")
    sleep(5)
    since = now()
    cluster.isolate(["bus/b0"])
    sleep(8)
    heal()
    sleep(5)
    return [f"written again: {it}" for it in cluster.actuations("inverter/i2", since, "close")]


main(story)
