"""A latch is set by an on-delay and reset by an off-delay, and each delay counts only while the latch is the other way. It gives a `hold`
command. The high `optional` sensor is silent for 4 s, and the latch resets. The sensor returns, and the command is written a second time.

--without: the sensor is never silent.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, now

PROGRAM = """state on(inverter; x: 0..1 starts 0) at inverter.
output close(inverter; x: number) at inverter hold.
high(1) if voltage(_, V), V > 1.1.
setting(I) if on(I, 0), high(1).
resetting(I) if on(I, 1), not high(1).
next on(I, 1) if setting(I) for 2 s.
next on(I, 0) if resetting(I) for 2 s.
close(I, 1) if on(I, 1).
"""


def story(poletop):
    pu = [1.0] * 3
    cluster = ThreeBuses(poletop, PROGRAM, pu, TOLERANT_TABLES)
    sleep(6)
    pu[0] = 1.2
    needs(lambda: all(cluster.record.value(it, "close") == 1 for it in cluster.inverters), "the command")
    sleep(4)
    pu[0], since = 1.2 if WITHOUT else 0, now()
    sleep(4)
    pu[0] = 1.2
    sleep(8)
    again = {it: cluster.actuations(it, since, "close") for it in cluster.inverters}
    return [f"{device} was written again: {writes}" for device, writes in again.items() if writes]


main(story)
