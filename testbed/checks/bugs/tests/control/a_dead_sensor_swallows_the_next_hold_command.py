"""A latch is set by any high `optional` voltage, and reset by an off-delay. It gives a `hold` command. The high sensor dies for good, and the
latch resets. Long after, another bus goes high. The value returns though no reading has, so it is a new command. It is never written.

--without: the first sensor returns to normal instead of dying.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, now

PROGRAM = """state on(inverter; x: 0..1 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
cold(I) if inverter(I, _), not high(1).
next on(I, 1) if inverter(I, _), high(1).
next on(I, 0) if cold(I) for 2 s, not high(1).
close(I, 1) if on(I, 1).
"""


def story(poletop):
    pu = [1.2, 1.0, 1.0]
    cluster = ThreeBuses(poletop, PROGRAM, pu, TOLERANT_TABLES, inverters=6)
    needs(lambda: cluster.record.value("inverter/i2", "close") == 1, "the first command")
    sleep(3)
    pu[0] = 1.0 if WITHOUT else 0
    for n in (2, 3):
        sleep(10)
        pu[1], since = 1.2, now()
        sleep(5)
        if missed := [it for it in cluster.inverters if not cluster.writes(it, since, "close")]:
            yield f"command {n} was never written to {missed}"
        pu[1] = 1.0


main(story)
