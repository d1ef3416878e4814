"""A gateway whose clock has stood still goes on using its slow meter's last sample, though that is far older than `fresh`.

The program has `fresh 8 s` and the usual lease. The meter reports 1.0 pu and dies, and the gateway's virtual machine is paused for 14 s.
Its hosts show it at once that it has lost time, and it ends its leases. But it then computes full power from that sample, and renews
that for seconds, until the sample is over 20 s old.

Right: the inverter stays in fail-safe until the meter reports again (promise 2).
`--without`: the gateway's clock runs on during the pause.
"""

import json
import socket
from time import sleep

from rig.clocks import Clocks
from rig.cluster import Cluster
from rig.equipment import send
from rig.story import WITHOUT, background, main, needs, now, size

FRESH_S, PAUSE_S, BUS = 8, 14, "bus/b"
PROGRAM = f"""table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus fresh {FRESH_S} s.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
"""


def story(poletop: str) -> str:
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b,p1"])
    clocks = Clocks(cluster, [*cluster.controllers, BUS])
    cluster.start(*cluster.controllers, BUS)
    cluster.deploy(PROGRAM)
    link = socket.socket(socket.AF_UNIX)
    link.connect(cluster.socket(BUS))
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
    machine = cluster if WITHOUT else clocks
    machine.pause(BUS)
    sleep(PAUSE_S)
    machine.resume(BUS)
    sleep(FRESH_S)
    ages = [at - taken for at in granted if at > taken + PAUSE_S + 1.5]
    size(max(ages, default=0))
    return f"full power was granted {len(ages)} times on a sample up to {max(ages):.1f} s old" if ages else ""


main(story)
