"""A switch that cannot be read back has been closed, and has acknowledged that. The whole cluster is stopped cleanly and upgraded, with every disk kept.
Later the voltage rises, and the rules open the switch. POLETOP_BEFORE is the poletop of commit d9c0dde5.

Right: the command to open is new, and is sent. The gateway's disk and the keepers both have the last one.
Wrong: the earlier release's hosts kept no record on disk, so none can vouch for the gateway's. The next command of every such switch is withheld,
whenever it comes, until an operator runs `poletop command send`.

--without: the cluster runs the new release from the first, and is restarted in the same way.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Client
from rig.modbus import Device, mapped
from rig.story import WITHOUT, earlier_build, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output close(switch; on: 0..1) at switch hold.
close(S, 1) if switch(S, B), voltage(B, V), V < 0.97.
close(S, 0) if switch(S, B), voltage(B, V), V > 1.03.
"""
VOLTAGE = ("bus/b", "voltage")


def story(poletop):
    cluster, switch = Cluster(poletop if WITHOUT else earlier_build(), poles=["p1"]), Device()
    nodes = [*cluster.controllers, "bus/b"]
    cluster.init(bus=["id,controller", "b,p1"], switch=["id,bus", "w,b"])
    cluster.wire("bus/b", mapped("w", switch.place, "output.close = { address = 0, read_back = false }", "switch"))
    cluster.start(*nodes)
    meter = Client(cluster, "bus/b", {VOLTAGE: {"pu": 0.96}})
    cluster.deploy(PROGRAM)
    needs(lambda: switch.written(0), "the command")
    meter.readings = {VOLTAGE: {"pu": 1.0}}
    time.sleep(3)
    cluster.stop(*nodes)
    cluster.poletop = poletop
    cluster.start(*nodes)
    cluster.await_leader()
    time.sleep(8)
    meter.readings = {VOLTAGE: {"pu": 1.1}}
    is_sent = until(lambda: len(switch.written(0)) > 1, 10)
    cluster.show("status")
    return not is_sent and "after a clean upgrade, 10 s at 1.1 pu have not opened the switch"


main(story)
