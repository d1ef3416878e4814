"""After its TCP connection is made again, a DNP3 master gets no more unsolicited events, and is not told so.

The master has cleared the restart flag and enabled classes 1 to 3. It reconnects. The outstation keeps its events
and its cleared restart flag, but forgets which classes were enabled. Only a restart obliges a master to enable them
again, so one that relies on reports shows the old value as good until its next poll. opendnp3's master, as it comes,
is one: it then gets nothing at all.

Either the enabled classes should outlast the connection, as the events do, or the restart flag should be set.
"""

import time

from rig.dnp3 import Dnp3Master
from rig.grids.yard import outstation
from rig.story import WITHOUT, main, needs


def story(poletop):
    cluster, port = outstation(poletop)
    master = Dnp3Master(port)
    master.start_up()
    cluster.checked("put cap inverter=pv1 kw=2")
    needs(lambda: master.listen(0.3) or 2 in master.unsolicited, "the first report", gap=0.2)
    if not WITHOUT:
        master.link.close()
        time.sleep(1)
        master.connect()
    master.frame(0xC9)
    master.listen(2)
    if master.has_seen_a_restart():
        master.start_up()
    cluster.checked("put cap inverter=pv1 kw=3")
    master.listen(25)
    if 3 not in master.events:
        return "25 s after a change from 2 to 3, a master that had reconnected had no report of it, and no restart flag"


main(story)
