"""An area's controllers are down while a crew's override is saved. Every keeper then restarts, and only two of the three come back,
so there is no leader. The area returns, and its gateways have run throughout.

Right: the keepers' boards have the saved override on disk, so i0 gets it, or stays at its fail-safe. Wrong: i0 returns to full power.

--without: the cut is a tag, which those same boards do hand out.
"""

import time

from common import AREA, KEEPERS, TwoBuses
from rig.story import WITHOUT, main, now

RULES = """fact tag(inverter) at inverter.
limit(I, 10) if inverter(I, B), voltage(B, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.await_limit(10)
    cluster.kill(*AREA)
    time.sleep(3)
    cluster.must("put tag inverter=i0" if WITHOUT else "override crew limit --at-most 0 --on inverter/i0 --reason crew")
    time.sleep(3)
    saved = now()
    cluster.kill(*KEEPERS)
    cluster.start(*KEEPERS[:2])
    time.sleep(3)
    cluster.start(*AREA)
    time.sleep(25)
    return cluster.above(1, saved)


main(story)
