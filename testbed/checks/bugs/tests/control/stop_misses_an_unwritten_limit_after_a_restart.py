"""A deploy leaves `limit` unwritten, and a gateway restarts. The stop no longer reaches its inverter.

`--without` restarts no gateway.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,b"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    equip(cluster, "bus/a", ["i1"])
    equip(cluster, "bus/b", ["i2"])
    value = cluster.record.value
    cluster.deploy(capped(failsafe_kw=4))
    needs(lambda: value("inverter/i1") == value("inverter/i2") == 100, "control")
    cluster.deploy(capped(failsafe_kw=4).replace("limit", "reactive"), "--leave limit=unwritten")
    needs(lambda: value("inverter/i1") == value("inverter/i2") == 4, "the last fail-safe")

    def restart(gateway):
        sleep(3)
        if not WITHOUT:
            cluster.stop(gateway)
            cluster.start(gateway)
        sleep(5)

    restart("bus/a")
    cluster.show("stop --reason order")
    needs(lambda: value("inverter/i2") == 0, "the stop at the gateway that ran on")
    if not until(lambda: value("inverter/i1") == 0, 8):
        yield f"under the stop, i1 stays at {value('inverter/i1')} kW, with its gateway up"


main(story)
