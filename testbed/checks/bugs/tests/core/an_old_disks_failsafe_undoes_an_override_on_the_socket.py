"""A crew's override holds i0 at 0, at a socket client that does not read its limit back. Its gateway starts with a disk from before the
override, while its controllers are down.

Right: i0 stays at 0. Wrong: it is written the old disk's fail-safe of 1 kW, under the revision that it has, so the client must obey.

--without: the gateway starts with its own disk.
"""

import time

from common import AREA, KEEPERS, TwoBuses
from rig.story import WITHOUT, main, now


def story(poletop):
    cluster = TwoBuses(poletop, "limit(I, 10) if inverter(I, B), voltage(B, _).\n")
    cluster.await_limit(10)
    time.sleep(1)
    cluster.take_image("bus/a")
    cluster.must("override crew limit --at-most 0 --on inverter/i0 --reason crew")
    cluster.await_limit(0)
    time.sleep(1)
    held = now()
    cluster.kill("bus/a", *AREA, *KEEPERS)
    if not WITHOUT:
        cluster.restore_image("bus/a")
    cluster.start("bus/a")
    time.sleep(6)
    return cluster.above(0, held)


main(story)
