"""A gateway whose clock has stood still cannot tell, if all its hosts restarted meanwhile. It goes on using its slow meter's last sample.

The program has `fresh 12 s`. The meter reports 1.0 pu and dies, and the gateway's virtual machine is paused for 14 s. Every controller
restarts in that time. The gateway wakes, and renews full power for seconds, on a sample that is far older than `fresh`.

Right: the inverter stays in fail-safe until the meter reports again.
`--without`: no controller restarts.
"""

import json
import socket
from time import sleep

from rig.clocks import Clocks
from rig.equipment import send
from rig.grids.network import Network
from rig.story import WITHOUT, background, main, needs, now

FRESH_S, PAUSE_S, BUS = 12, 14, "bus/b"
PROGRAM = f"""table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus fresh {FRESH_S} s.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
"""


def story(poletop: str) -> str:
    cluster = Network(poletop, dict.fromkeys(["s1", "s2", "s3"], "a,substation") | {"p1": "a,pole"})
    cluster.init(bus=["id,controller", "b,p1"])
    clocks = Clocks(cluster, [*cluster.controllers, BUS])
    cluster.start(*cluster.controllers, BUS)
    cluster.deploy(PROGRAM)
    link = socket.socket(socket.AF_UNIX)
    needs(lambda: link.connect_ex(cluster.socket(BUS)) == 0, "the socket")
    send(link, type="offer", devices=[BUS])
    # When each lease of full power was given or renewed.
    granted: list[float] = []

    def listen() -> None:
        for line in map(json.loads, link.makefile()):
            if line["type"] in ("write", "renew") and line["value"] == 10 and line["expires"] > now() - clocks.behind(BUS):
                granted.append(now())

    def report() -> float:
        row = {"device": BUS, "input": "voltage", "values": {"pu": 1.0}}
        send(link, type="readings", taken=now() - clocks.behind(BUS), readings=[row])
        return now()

    background(listen)
    needs(lambda: report() and granted, "control", gap=2)
    taken = report()
    sleep(0.5)
    clocks.pause(BUS)
    # A machine that is paused takes in no packets.
    cluster.isolate([BUS])
    if not WITHOUT:
        cluster.kill(*cluster.controllers)
        cluster.start(*cluster.controllers)
    sleep(PAUSE_S)
    cluster.network.heal()
    clocks.resume(BUS)
    woke = now()
    sleep(8)
    ages = [at - taken for at in granted if at > woke + 3]
    return f"full power was granted {len(ages)} times on a sample up to {max(ages):.1f} s old" if ages else ""


main(story)
