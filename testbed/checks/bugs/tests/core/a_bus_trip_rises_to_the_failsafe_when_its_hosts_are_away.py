"""A bus's `kept` latch has tripped, and holds the inverter on that bus at 0. Latch and inverter are at one gateway. Its hosts are paused for 4 s.

Right: a fault lifts no trip. Wrong: the cut is leased, and the inverter rises to its fail-safe of 1 kW.

--without: the latch is the inverter's own.
"""

import time

from common import AREA, TwoBuses
from rig.story import WITHOUT, main, now

OF, WHOSE = ("inverter", "I") if WITHOUT else ("bus", "B")
RULES = f"""state trip({OF}; x: 0..1 starts 0) at {OF} kept.
next trip({WHOSE}, 1) if inverter({"I" if WITHOUT else "_"}, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if inverter(I, {"_" if WITHOUT else "B"}), trip({WHOSE}, 1).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES, 1.15)
    cluster.await_limit(0)
    time.sleep(2)
    tripped = now()
    cluster.pause(*AREA)
    time.sleep(4)
    cluster.resume(*AREA)
    time.sleep(4)
    return cluster.above(0, tripped)


main(story)
