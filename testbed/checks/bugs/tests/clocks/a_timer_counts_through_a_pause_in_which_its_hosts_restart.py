"""A delay before reconnecting ends early, because a gateway does not notice that its clock has stood still if all its hosts restarted meanwhile.

The inverter may run once its voltage has been normal `for 10 s afresh`. After 7 s of that, the gateway's virtual machine is paused for 6 s,
and the voltage is high again until it wakes. Every controller restarts in that time. The inverter reconnects about 3 s later.

Right: the timer starts again, so that takes 10 s.
`--without`: no controller restarts.
"""

import json
import socket
from time import sleep

from rig.clocks import Clocks
from rig.equipment import send
from rig.grids.network import Network
from rig.story import WITHOUT, background, main, needs, now, until

BUS, DELAY_S, PAUSE_S = "bus/b", 10, 6
PROGRAM = f"""table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _).
normal(B) if voltage(B, V), V < 1.05.
limit(B, 0) if voltage(B, V), V >= 1.05.
limit(B, 10) if normal(B) for {DELAY_S} s afresh.
"""


def story(poletop: str) -> str:
    cluster = Network(poletop, dict.fromkeys(["s1", "s2", "s3"], "a,substation") | {"p1": "a,pole"})
    cluster.init(bus=["id,controller", "b,p1"])
    clocks = Clocks(cluster, [*cluster.controllers, BUS])
    cluster.start(*cluster.controllers, BUS)
    cluster.deploy(PROGRAM)
    link, voltage, computed = socket.socket(socket.AF_UNIX), {"pu": 1.1}, dict[float, float]()
    needs(lambda: link.connect_ex(cluster.socket(BUS)) == 0, "the socket")
    send(link, type="offer", devices=[BUS])

    def listen() -> None:
        for line in map(json.loads, link.makefile()):
            if line["type"] == "write" and line["source"] == "rule":
                computed.setdefault(line["value"], now())

    def measure() -> None:
        """The driver is on the gateway's machine, and is paused with it."""
        while True:
            if not clocks.is_still(BUS):
                row = {"device": BUS, "input": "voltage", "values": voltage}
                send(link, type="readings", taken=now() - clocks.behind(BUS), readings=[row])
            sleep(0.2)

    background(listen)
    background(measure)
    needs(lambda: 0 in computed, "the cut")
    voltage["pu"] = 1.0
    sleep(DELAY_S - 3)
    clocks.pause(BUS)
    # A machine that is paused takes in no packets.
    cluster.isolate([BUS])
    voltage["pu"] = 1.1
    if not WITHOUT:
        cluster.kill(*cluster.controllers)
        cluster.start(*cluster.controllers)
    sleep(PAUSE_S)
    cluster.await_leader()
    cluster.network.heal()
    voltage["pu"], normal = 1.0, now()
    clocks.resume(BUS)
    until(lambda: 10 in computed, DELAY_S)
    took = computed.get(10, now()) - normal
    return f"it reconnected after {took:.1f} s of normal voltage, and not {DELAY_S}" if 0 < took < DELAY_S - 0.5 else ""


main(story)
