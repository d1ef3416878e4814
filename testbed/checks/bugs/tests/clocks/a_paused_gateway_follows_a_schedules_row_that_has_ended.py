"""A gateway whose clock has stood still computes setpoints from a schedule's row that has ended, though its calendar is right.

Twenty inverters have an envelope of 10 kW, and then one of 0. Their gateways' virtual machines are paused until 3 s after that change.
Each finds at once that it has lost time, and ends its leases. It then grants 10 kW afresh, until it next reads the calendar.

Right: nothing is computed from a row that has ended.
`--without`: the gateways' clocks run on during the pause.
"""

import json
import socket
import time

from rig.clocks import Clocks
from rig.cluster import Cluster
from rig.equipment import send
from rig.story import WITHOUT, background, main, needs, now, size, write

BUSES = [f"bus/b{n}" for n in range(20)]
PROGRAM = """table bus(id; controller) at controller.
schedule envelope(bus; kw: 0..100) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _).
limit(B, Kw) if envelope(B, Kw).
"""


def story(poletop: str) -> str:
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", *(f"{it[4:]},p1" for it in BUSES)])
    clocks = Clocks(cluster, [*cluster.controllers, *BUSES])
    cluster.start(*cluster.controllers)
    for bus in BUSES:
        cluster.configure(bus, trust_clock=True)
        cluster.start(bus)
        # So that they do not all read their calendars together.
        time.sleep(1 / len(BUSES))
    cluster.deploy(PROGRAM)
    # Each new write of 10 kW, with its time.
    raises: list[tuple[float, str]] = []

    def listen(bus: str) -> None:
        link = socket.socket(socket.AF_UNIX)
        link.connect(cluster.socket(bus))
        send(link, type="offer", devices=[bus])
        for line in map(json.loads, link.makefile()):
            if line["type"] == "write" and line["source"] == "rule" and line["value"] == 10:
                raises.append((now(), bus))

    for bus in BUSES:
        background(listen, bus)
    change = int(time.time()) + 8
    rows = (f"{it[4:]},{start},{start + 600},{kw}" for it in BUSES for start, kw in ((change - 600, 10), (change, 0)))
    write("rows.csv", "bus,from,until,kw", *rows)
    cluster.must("schedule envelope --from rows.csv")
    needs(lambda: len({bus for _, bus in raises}) == len(BUSES), "the first rows", 5)
    time.sleep(change - 2 - time.time())
    machine = cluster if WITHOUT else clocks
    machine.pause(*BUSES)
    time.sleep(5)
    resumed = now()
    machine.resume(*BUSES)
    time.sleep(3)
    late = {bus for at, bus in raises if at > resumed}
    size(len(late))
    return f"3 s after their envelopes fell to 0, {len(late)} of {len(BUSES)} were written 10 kW" if late else ""


main(story)
