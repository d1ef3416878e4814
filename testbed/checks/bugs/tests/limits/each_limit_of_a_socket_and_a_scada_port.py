"""A gateway's socket takes a line of 4 MiB, 256 clients and 1,024 inputs, and a SCADA port 32 connections. One more of
each must cost nothing else.
"""

import contextlib
import json
import socket

from rig.grids.farm import Farm
from rig.modbus import ModbusMaster
from rig.story import main, needs, now, until

POINTS = """modbus = { listen = "127.0.0.1:5020" }
measurement = [{ name = "limit", relation = "limit", key = ["i0_0"], column = "kw", modbus = 0 }]"""


def connect(c):
    link = socket.socket(socket.AF_UNIX)
    link.connect(c.equipment[0].path)
    link.settimeout(20)
    lines = link.makefile()
    return link, lines, json.loads(lines.readline())["type"]


def is_served(master):
    with contextlib.suppress(Exception):
        master.number(0)
        return True
    return False


def story(poletop):
    c = Farm(poletop)
    c.simple(buses=1)
    clients = [connect(c) for _ in range(256)]
    if [greeting for *_, greeting in clients] != ["hello"] * 255 + ["error"]:
        yield "the socket does not take just 256 clients, with the equipment's own"
    for (link, lines, _), size, answer in zip(clients, [4 << 20, (4 << 20) + 1], ["write", "error"], strict=False):
        link.sendall(b'{"type":"watch"}'.ljust(size - 1) + b"\n")
        if (said := json.loads(lines.readline()))["type"].replace("renew", "write") != answer:
            yield f"a line of {size} bytes is answered with {said}"
    bus, began = c.equipment[0], now()
    unread = {("bus/b0", f"unread{n}"): {"x": 1} for n in range(1_100)}
    bus.measure = lambda: unread | {("bus/b0", "voltage"): {"pu": 1.01}}
    needs(lambda: bus.lags[-1][0] > began + 3, "more readings than a lease lasts")
    if not until(lambda: c.all_hold(5) and c.rows("voltage")["b0"][0] == 1.01, 20, 0.5):
        yield "control was lost"
    c.scada(POINTS)
    masters, served = [], []
    for _ in range(33):
        masters.append(ModbusMaster())
        served.append(is_served(masters[-1]))
    if not all(served[:32]) or sum(map(is_served, masters)) != 32:
        yield f"the port does not take just 32 connections: {served}"


main(story)
