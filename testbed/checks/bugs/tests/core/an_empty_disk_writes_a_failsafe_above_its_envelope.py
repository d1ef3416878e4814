"""An envelope of 0 holds an inverter, under a fail-safe of 1.5 kW. Its gateway restarts with an empty disk, on a link so slow that its rows take
some seconds.

Right: it writes nothing above 0. Wrong: once its wait for rows is over, it writes the plan's own fail-safe.

--without: it restarts with its disk.
"""

import time

from rig.grids.slow_envelopes import SlowEnvelopes
from rig.links import drop
from rig.story import WITHOUT, main


def story(poletop):
    cluster = SlowEnvelopes(poletop)
    cluster.save_envelopes(0, 4000)
    time.sleep(4)
    cluster.must("delete tag inverter=i0")
    time.sleep(3)
    drop(f"ip daddr {cluster.host('bus/b0')} udp length > 1100 limit rate over 2/second burst 3 packets")
    cluster.kill("bus/b0")
    if not WITHOUT:
        cluster.wipe("bus/b0")
    cluster.start("bus/b0")
    time.sleep(20)
    return cluster.rises()


main(story)
