"""With the keepers down, a `kept` latch trips. The area then loses power, and the gateway comes back with an empty disk.

Right: the trip was obeyed, so it stays, or at least control is withheld. Wrong: hosts had their copies only in memory, and i0 gets full power.

--without: the hosts do not restart.
"""

import time

from common import AREA, KEEPERS, TwoBuses
from rig.story import WITHOUT, main, now

RULES = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.await_limit(10)
    time.sleep(2)
    cluster.kill(*KEEPERS)
    cluster.pu["bus/a"] = 1.2
    cluster.await_limit(0)
    cluster.pu["bus/a"], tripped = 1.0, now()
    time.sleep(2)
    lost = ["bus/a", *([] if WITHOUT else AREA)]
    cluster.kill(*lost)
    cluster.wipe("bus/a")
    cluster.start(*lost, *KEEPERS)
    cluster.await_leader()
    time.sleep(10)
    return cluster.above(0, tripped)


main(story)
