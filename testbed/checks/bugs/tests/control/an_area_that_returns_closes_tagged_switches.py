"""An area's radio network goes down, so its devices fail safe. A crew's tags are then saved for them. When the network
returns, the area's hosts answer under the plan that they had, before they ask for a newer. Each tagged inverter goes
from 0 to full power for about a second, and each tagged `hold` switch is closed, and stays so.

--without: the controllers' links return 4 s before the gateways'.
"""

import time

from rig.grids.tagged import Switches
from rig.links import heal
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Switches(poletop, 6, are_apart=True)
    cluster.await_control()
    cluster.isolate([*cluster.near, *cluster.buses])
    saved = cluster.tag_in_failsafe()
    time.sleep(8)
    if WITHOUT:
        cluster.isolate(cluster.buses)
        time.sleep(4)
    heal()
    return cluster.raised_since(saved)


main(story)
