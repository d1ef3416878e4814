"""20,000 inverters have five slow meters each, which all report at once, each in a line of its own. Another client has the bus's
quick sensor, which every limit needs too.

Right: each inverter that is watched follows all its meters, and none fails safe meanwhile. With --without, the reports take 10 s.
"""

import json
import socket
from pathlib import Path
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Bus
from rig.story import WITHOUT, background, main, needs, now, until, write

INPUTS, IDS = "abcde", [f"i{n}" for n in range(20_000)]
WATCHED = [f"inverter/{it}" for it in IDS[99::100]]
DECLARED = "\n".join(f"input {it}(inverter; kw: number) at inverter fresh 11 min." for it in INPUTS)
RULES = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
{DECLARED}
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, A + B + C + D + E) if inverter(I, Bus), voltage(Bus, _), a(I, A), b(I, B), c(I, C), d(I, D), e(I, E).
"""


def report(link, kw, seconds):
    line = json.dumps({"type": "observed", "readings": [{"device": "inverter/%s", "input": "%s", "values": {"kw": kw}, "taken": now()}]})
    lines, began = [(line % (id, name) + "\n").encode() for id in IDS for name in INPUTS], now()
    for at in range(0, len(lines), 1_000):
        link.sendall(b"".join(lines[at : at + 1_000]))
        sleep(seconds / 100)
    print(f"100,000 reports were read in {now() - began:.1f} s")


def story(poletop):
    c, failed_safe = Cluster(poletop), []
    c.runs_edge = True
    c.init(bus=["id,controller", "b,p1"], inverter=["id,bus", *(f"{it},b" for it in IDS)])
    header, *rows = Path("cluster/grid/controller.csv").read_text().split()
    write("cluster/grid/controller.csv", header + ",memory_mb,cores", *(row + ",1024,1" for row in rows))
    c.start(*c.controllers, "bus/b")
    bus = Bus(c, "bus/b", WATCHED)
    c.deploy(RULES)
    needs(lambda: "has its assignment" in c.log("bus/b"), "the assignment")
    meters = socket.socket(socket.AF_UNIX)
    meters.connect(c.socket("bus/b"))
    report(meters, 2, 10)
    needs(lambda: all(bus.computed(it) == 10 for it in WATCHED), "control", 60)
    sleep(5)

    def watch():
        while bus.computed(WATCHED[0]) is not None:
            sleep(0.01)
        failed_safe.append(now())

    background(watch)
    began = now()
    report(meters, 1, 10 if WITHOUT else 0)
    if not until(lambda: all(bus.computed(it) == 5 for it in WATCHED), 10):
        yield f"{sum(bus.computed(it) != 5 for it in WATCHED)} of {len(WATCHED)} inverters lack a report"
    sleep(3)
    if failed_safe:
        yield f"an inverter failed safe {failed_safe[0] - began:.1f} s after the reports began"


main(story)
