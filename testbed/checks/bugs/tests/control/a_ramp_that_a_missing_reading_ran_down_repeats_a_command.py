"""A `hold` command rests on a ramp that falls while no `optional` voltage is high. The voltage is high throughout, but its gateway
is cut off for 8 s. On its return, a healthy switch is given the command again, as a new one.

--without: a gateway whose voltage is normal is cut off.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """state level(inverter; x: 0..3 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
cold(I) if inverter(I, _), not high(1).

rate level(I, 1) if inverter(I, _), not cold(I).
rate level(I, -0.25) if cold(I).
close(I, 1) if level(I, X), X > 2.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.2, 1.0, 1.0], TOLERANT_TABLES, inverters=6)
    needs(lambda: cluster.record.value("inverter/i2", "close") == 1, "the command")
    sleep(4)
    since = now()
    cluster.isolate(["bus/b1" if WITHOUT else "bus/b0"])
    sleep(8)
    heal()
    sleep(5)
    return [f"written again: {it}" for it in cluster.actuations("inverter/i2", since, "close")]


main(story)
