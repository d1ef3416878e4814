"""A `kept` state says that an inverter is enabled. One deploy drops the state, and a later one declares it again, so that
it starts afresh at 0. A gateway that was down for both keeps its old row, and its inverter runs.

--without: it is not down.
"""

from time import sleep

from rig.grids.three_buses import TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

INVERTERS = [f"inverter/i{n}" for n in range(3)]
BASE = """output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _).
"""
PROGRAM = f"""{BASE}
state enabled(inverter; x: 0..1 starts 0) at inverter kept.
next enabled(I, 1) if inverter(I, B), voltage(B, V), V < 1.01.
limit(I, 5 * X) if enabled(I, X).
"""


def story(poletop):
    pu = [1.0] * 3
    cluster = ThreeBuses(poletop, PROGRAM, pu)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in INVERTERS), "control")
    pu[:] = [1.08] * 3
    if not WITHOUT:
        cluster.stop("bus/b0")
    for program in (BASE + "limit(I, 0) if inverter(I, _).", PROGRAM):
        cluster.deploy(TABLES + program, "")
        sleep(6)
    if not WITHOUT:
        cluster.start("bus/b0")
    sleep(6)
    return [f"{it} has {cluster.record.state(it)}" for it in INVERTERS if cluster.record.computed(it) != 0]


main(story)
