"""A socket client offers an inverter's `limit`, and later its `reactive` ("It may offer more later"). It is sent no
more of `limit`, not even a stop, and no `withdrawn` or `error`. With --without the second offer names both.
"""

import json
import socket

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, background, main, needs, until

PROGRAM = (
    STREET
    + """output reactive(inverter; kvar: number) at inverter.
failsafe limit(I, R) if inverter(I, _, R).
failsafe reactive(I, 0) if inverter(I, _, _).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
reactive(I, -1) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c, lines = street(poletop, 1), []
    sensor = Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    link = socket.socket(socket.AF_UNIX)
    link.connect(sensor.path)
    background(lambda: [lines.append(json.loads(it)) for it in link.makefile()])
    offer = lambda *outputs: link.sendall(
        json.dumps({"type": "offer", "devices": ["inverter/i1"], "outputs": outputs}).encode() + b"\n"
    )
    has = lambda output, value: any((it.get("output"), it.get("value")) == (output, value) for it in lines)
    offer("limit")
    needs(lambda: has("limit", 2), "the limit")
    offer("reactive", *["limit"] * WITHOUT)
    needs(lambda: has("reactive", -1), "the vars")
    print(c.must("stop --reason test"))
    is_told = any(it["type"] in ("withdrawn", "error") for it in lines)
    return (
        []
        if until(lambda: has("limit", 0), 5) or is_told
        else ["the client never got the stop, and was not told that it had lost `limit`"]
    )


main(story)
