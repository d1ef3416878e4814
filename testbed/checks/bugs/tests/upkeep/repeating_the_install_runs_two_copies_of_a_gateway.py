"""The manual's `cp -r b3 /var/lib/poletop-gateway`, run a second time, nests the folder. The packaged unit's command
then runs both as one gateway, with no complaint. The copy has no `kept` states, so both write to the device, and its
tripped latch is lifted.

`--without` copies the folder only once.
"""

import os
import subprocess
import time

from rig.cluster import Cluster
from rig.modbus import Device
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table bus(id; controller) at controller.
table relay(id; bus) at bus.
input fault(relay; on: number) at relay.
state tripped(relay; on: 0..1 starts 0) at relay kept.
output limit(relay; kw: number) at relay take min.
failsafe limit(R, 0) if relay(R, _).
next tripped(R, 1) if fault(R, 1).
limit(R, 100 - 99 * T) if tripped(R, T).
"""


def story(poletop):
    relay = Device({1: 0, 2: 0})
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b3,p1"], relay=["id,bus,modbus,modbus_map", f"r1,b3,{relay.address},map.toml"])
    write("cluster/gateways/bus/b3/map.toml", "signs_of_life = []", "[input.fault]", "on = { address = 1 }", "[output.limit]", "address = 2")
    cluster.start(*cluster.controllers)

    def install():
        subprocess.run(["cp", "-r", "cluster/gateways/bus/b3", "poletop-gateway"], check=True)

    def start():
        cluster.spawn(
            "gateway", "gateway poletop-gateway", program=os.path.join(os.path.dirname(poletop), "poletop-edge")
        )

    install()
    start()
    cluster.deploy(PROGRAM)
    needs(lambda: relay.registers[2] == 100, "control")
    relay.registers[1] = 1
    needs(lambda: relay.registers[2] == 1, "the latch trip")
    relay.registers[1] = 0
    time.sleep(2)
    cluster.stop("gateway")
    if not WITHOUT:
        install()
    since = now()
    start()
    time.sleep(25)
    written = [(round(at - since, 1), value) for at, _, value in relay.writes if at > since]
    print(f"{len(written)} writes since the restart, as (s, kW): {written[:24]}\n{cluster.must('status')}")
    if any(value == 100 for _, value in written):
        yield "the tripped relay is written 100, by a second copy of the gateway in the same process"


main(story)
