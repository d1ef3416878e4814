"""One gateway is killed each second, before its meter has answered. A healthy bus then stays at 1.2 pu. The timers on the peak never
counted, and the healthy inverters kept full power.

--without: that gateway stays dead.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(max V) if voltage(_, V).
hot(I) if inverter(I, _), peak(V), V > 1.1.
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 2 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES)
    needs(lambda: cluster.record.computed("inverter/i2") == 5, "control")
    sleep(2)
    cluster.kill("bus/b0")
    cluster.pu[0] = 0
    for second in range(-5, 20):
        cluster.pu[2] = 1.2 if second >= 0 else 1.0
        if not WITHOUT:
            cluster.start("bus/b0")
        sleep(1)
        if not WITHOUT:
            cluster.kill("bus/b0")
        if second >= 7 and cluster.record.computed("inverter/i2") == 5:
            yield f"after {second + 1} s at 1.2 pu on its own bus, i2 has 5 kW"
            return


main(story)
