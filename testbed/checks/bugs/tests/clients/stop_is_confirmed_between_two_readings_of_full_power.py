"""An inverter on the socket shows each limit that it is sent, and goes on making 4 kW. Its client can read the power only
every 5 s. Every reading contradicts the stop, yet a count between two of them says that it is confirmed, and exits with 0.
With --without the power is read five times a second.
"""

import json
import socket
from time import sleep

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, background, main, needs, now

DEVICE = "inverter/i1"


def serve(path, held):
    link = socket.socket(socket.AF_UNIX)
    link.connect(str(path))

    def send(**line):
        link.sendall(json.dumps(line).encode() + b"\n")

    send(type="offer", devices=[DEVICE])
    background(lambda: held.extend(it["value"] for it in map(json.loads, link.makefile()) if it["type"] == "write"))
    while True:
        send(type="readings", taken=now(), readings=[{"device": DEVICE, "input": "power", "values": {"kw": 4}}])
        for _ in range(1 if WITHOUT else 25):
            sleep(0.2)
            if held:
                send(type="status", device=DEVICE, output="limit", status="written", value=held[-1])


def story(poletop):
    c, held = Cluster(poletop, poles=()), []
    c.init(bus=["id,controller", "b1,s1"], inverter=["id,bus", "i1,b1"])
    c.start(*c.controllers, "bus/b1")
    path = c.folder("bus/b1") / "data/equipment.sock"
    needs(path.exists, "the socket")
    c.deploy(capped(5).replace("if power(I, _)", "if inverter(I, _)"))
    background(serve, path, held)
    needs(lambda: held[-1:] == [100], "control")
    c.must("stop")
    counts, end = [], now() + 12
    while now() < end:
        counts.append(c.run("overrides stop").returncode)
        sleep(0.5)
    return 0 in counts and f"{counts.count(0)} of {len(counts)} counts confirmed the stop, while the inverter made 4 kW"


main(story)
