"""A tag holds an inverter at 0. Envelopes of 0 are saved, which take long on its gateway's slow link, and then the tag is deleted.
The gateway has the new plan and lacks the rows when it restarts. It then writes that plan's fail-safe of 1.5 kW.

With --without it does not restart.
"""

import time

from rig.grids.slow_envelopes import SlowEnvelopes
from rig.story import WITHOUT, main


def story(poletop):
    cluster = SlowEnvelopes(poletop)
    cluster.slow_the_link()
    cluster.save_envelopes(0, 4000)
    time.sleep(0.5)
    cluster.must("delete tag inverter=i0")
    time.sleep(6)
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
    time.sleep(6)
    return cluster.rises()


main(story)
