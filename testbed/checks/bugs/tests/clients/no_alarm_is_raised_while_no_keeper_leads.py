"""Two of three keepers are down. One bus then falls to 0.9 pu, another rises to 1.1 pu, and a gateway dies. The
historian sees all of it through the third keeper, and raises no alarm for any of it. With --without only one keeper
is down.
"""

import re
import urllib.request
from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, now, until
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)
WANTED = {
    "under-voltage": "under 0.95",
    "over-voltage": "over its limit",
    "silent gateway": "Gateway bus/b3",
    "fail-safe": "in fail-safe",
    "silent controller": "Controller s3",
}


def story(poletop):
    c, inverters = street(poletop, 3), {n: Inverter(103) for n in (1, 2, 3)}
    for n, inverter in inverters.items():
        c.wire(f"bus/b{n}", inverter.entry(f"i{n}", f"b{n}"))
    c.start(*c.controllers, "bus/b1", "bus/b2", "bus/b3")
    c.deploy(PROGRAM)
    needs(lambda: list(c.rows("limit").values()) == [[5, "rule"]] * 3, "control", gap=0.3)
    c.historian("--metrics 127.0.0.1:7451")
    sleep(5)
    c.kill(*(["s3"] if WITHOUT else ["s2", "s3"]))
    sleep(10)
    inverters[1].pu, inverters[2].pu = 0.9, 1.1
    c.kill("bus/b3")
    began, raised = now(), {}

    def lacking():
        for alarm in c.alarms():
            raised.setdefault(alarm["message"], round(now() - began))
        return [name for name, words in WANTED.items() if not any(words in message for message in raised)]

    until(lambda: not lacking(), 150, 2)
    page = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open("http://127.0.0.1:7451/metrics")
        .read()
        .decode()
    )
    print(
        "the historian's own metrics:",
        *re.findall(r"^poletop_feeder_(?:voltage|failsafe).*", page, re.MULTILINE),
        sep="\n  ",
    )
    print("alarms, and after how many seconds:", raised)
    return [f"no alarm for the {name} in {now() - began:.0f} s" for name in lacking()]


main(story)
