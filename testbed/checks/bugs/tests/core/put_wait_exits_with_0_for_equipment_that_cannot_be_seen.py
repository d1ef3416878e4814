"""A driver reports neither its inverter's setting nor its power. It reads each line, and its inverter takes none. A crew tags that inverter
with `put --wait`, which says NOT SEEN but exits with 0. A script that goes by the exit status, as the manual says to, takes the tag for confirmed.

Right: the exit status tells a tag that was seen from one that was only delivered.
--without: the driver reads the limit back.
"""

from common import I0, TABLES
from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs

RULES = """fact tag(inverter) at inverter.
limit(I, 10) if inverter(I, _).
limit(I, 0) if tag(I).
"""


class Stuck(Equipment):
    def statuses(self):
        return [{"device": I0, "output": "limit", "value": 10}] if WITHOUT and self.latest() else []


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i0,b"])
    cluster.start(*cluster.controllers, "bus/b")
    site = Stuck(cluster, "bus/b", [I0], dict)
    cluster.deploy(TABLES + RULES)
    needs(lambda: site.computed(I0) == 10, "control")
    done = cluster.show("put tag inverter=i0 --wait 8s")
    return done.returncode == 0 and "`put --wait` exited with 0, and the inverter is still at 10 kW"


main(story)
