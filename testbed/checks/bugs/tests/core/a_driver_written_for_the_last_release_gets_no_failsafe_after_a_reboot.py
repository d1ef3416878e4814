"""A driver was written to the manual of release 0.6.0, which says to ignore any type of line that it does not know. Its board reboots,
with its own disk, while the controllers are out of reach. The driver remembers nothing. The gateway says `"protocol":1` as before, and
sends only `ended`. So the equipment keeps its computed 10 kW with no lease, for as long as the outage lasts.

Right: it is given its fail-safe of 1 kW, as under release 0.6.0.
--without: the driver knows `ended`.
"""

import json
from time import sleep

from common import I0, TABLES
from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until


class Older(Equipment):
    knows_ended = WITHOUT

    def hear(self, text, link):
        if WITHOUT or json.loads(text)["type"] != "ended":
            super().hear(text, link)


def story(poletop):
    def driver():
        return Older(cluster, "bus/a", ["bus/a", I0], lambda: {("bus/a", "voltage"): {"pu": 1.0}})

    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "a,s1"], inverter=["id,bus", "i0,a"])
    cluster.start(*cluster.controllers, "bus/a")
    before = driver()
    cluster.deploy(TABLES + "limit(I, 10) if inverter(I, B), voltage(B, _).\n")
    needs(lambda: before.computed(I0) == 10, "control")
    sleep(2)
    before.is_on = False
    cluster.kill("bus/a", *cluster.controllers)
    sleep(1)
    cluster.start("bus/a")
    after = driver()
    if not until(lambda: after.held(I0) == 1, 15):
        yield f"15 s after the reboot the driver has had no write, and the last was {before.value(I0)} kW"


main(story)
