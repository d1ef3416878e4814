"""A tripped inverter is moved, and every keeper is lost before its gateway has let go. That gateway hears of the move
from its pole. The restore gives the inverter back, and the gateway takes its row for one that a deploy had dropped. So
the latch starts afresh, with no release, no alarm, and no gateway's disk lost.

`--without` leaves out the move.
"""

import signal
import time

from rig.equipment import equip
from rig.grids.capped import LATCHED, two_buses
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster, power = two_buses(poletop), {"i1": 60}
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, _ = equip(cluster, "bus/a", ["i1", "i2"], power), equip(cluster, "bus/b", ["i1", "i3"])
    cluster.deploy(LATCHED)
    needs(lambda: a.computed("inverter/i1") == 1, "the trip")
    power.clear()
    cluster.must("backup night.backup")
    time.sleep(1)
    cluster.send(signal.SIGSTOP, "bus/a")
    if not WITHOUT:
        cluster.must("grid put inverter id=i1 bus=b --yes")
    time.sleep(3)
    cluster.lose_every_keeper()
    cluster.send(signal.SIGCONT, "bus/a")
    time.sleep(6)
    cluster.must("restore night.backup --yes")
    is_lifted = until(lambda: a.computed("inverter/i1") == 100, 10)
    print(cluster.must("status"))
    if is_lifted:
        yield "the tripped inverter is given 100 kW"


main(story)
