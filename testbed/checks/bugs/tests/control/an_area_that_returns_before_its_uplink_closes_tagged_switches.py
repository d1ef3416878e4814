"""An area's radio network goes down, and a crew's tags are then saved for its devices. The network returns 6 s before its
link to the leader. Within 2 s its hosts answer under the plan that they had. Each tagged inverter goes from 0 to
full power until that link is back, and each tagged `hold` switch is closed, and stays so.

--without: every link returns at once.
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
    heal()
    if not WITHOUT:
        cluster.cut([*cluster.near, *cluster.buses])
        time.sleep(6)
        heal()
    return cluster.raised_since(saved)


main(story)
