"""A timer has ended, on an atom that always holds. The gateway that it reads is cut off for 6 s. On its return the others get full
power by `rule` for 0.1 s, and then 0: the timer has neither run on nor started again.

--without: no cut.
"""

from itertools import pairwise
from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(I) if inverter(I, _), voltage(_, V), V > 1.1.
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 3 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    cluster.pu[0] = 1.2
    needs(lambda: record.computed("inverter/i2") == 0, "the timer's end")
    sleep(2)
    before = len(record.of("inverter/i2"))
    if not WITHOUT:
        cluster.isolate(["bus/b0"])
    sleep(6)
    heal()
    sleep(6)
    late = record.of("inverter/i2")[before:]
    for up, down in pairwise(late):
        if up["value"] == 5 and down["value"] == 0 and down["at"] - up["at"] < 1:
            yield f"i2 had 5 kW by rule for {down['at'] - up['at']:.2f} s"


main(story)
