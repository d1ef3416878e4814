"""An ended timer holds i0 at 0 through an unbroken over-voltage. With no fault, i0 is moved to the next bus, whose gateway is in service.

Right: it stays at 0. Wrong: it has its fail-safe of 1 kW until the timer has counted again.

--without: nothing is moved.
"""

import time

from common import TwoBuses
from rig.story import WITHOUT, main, now

RULES = """hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if hot(I) for 8 s.
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES, 1.15)
    cluster.await_limit(0)
    cut = now()
    if not WITHOUT:
        cluster.must("grid put inverter id=i0 bus=b")
    time.sleep(11)
    return cluster.above(0, cut)


main(story)
