"""A latch `starts 1`, and has been reset. b0 loses its disk. One deploy drops the state, and another declares it again, so it starts
afresh at 1. b0 comes back empty, and is given the dropped state's 0.

--without: b0 runs through the deploys.
"""

from time import sleep

from rig.grids.three_buses import TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 1) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 0, "control")
    sleep(2)

    def drive(pu, limit):
        cluster.pu[0] = pu
        needs(lambda: record.computed("inverter/i0") == limit, f"a limit of {limit}")
        cluster.pu[0] = 1.0
        sleep(2)

    drive(0.8, 5)
    if not WITHOUT:
        cluster.kill("bus/b0")
    for program in (PROGRAM.replace("trip", "other"), PROGRAM):
        cluster.deploy(TABLES + program)
        sleep(5)
    if WITHOUT:
        cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    cluster.start("bus/b0")
    sleep(8)
    if record.computed("inverter/i0") == 5:
        yield "its latch should have started afresh, and i0 has 5 kW by rule"


main(story)
