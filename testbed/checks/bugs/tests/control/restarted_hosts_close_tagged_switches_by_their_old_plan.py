"""An area's controllers lose power while its gateways run on, so its devices fail safe. A crew's tags are then saved for
them. When the controllers start, they answer under the plan on their disks before they ask for a newer, though the leader
is in reach. Each tagged inverter goes from 0 to full power for about a second, and each tagged `hold` switch is closed.

--without: the gateways are cut off until the controllers have run for 4 s.
"""

import time

from rig.grids.tagged import Switches
from rig.links import heal
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Switches(poletop, 6, are_apart=True)
    cluster.await_control()
    time.sleep(2)
    cluster.kill(*cluster.near)
    saved = cluster.tag_in_failsafe()
    time.sleep(8)
    if WITHOUT:
        cluster.isolate(cluster.buses)
    cluster.start("p0", "p1")
    time.sleep(2)
    cluster.start("s2")
    time.sleep(4)
    heal()
    return cluster.raised_since(saved)


main(story)
