"""Inverters are always over the level of an `alarm` view, and their optional readings come and go. Now and then an
alarm is logged as cleared just as its reading goes or returns. With --without the readings never go.
"""

import json
import random
import time
from pathlib import Path
from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, Street
from rig.story import WITHOUT, background, main, needs, until

PROGRAM = (
    STREET
    + """input power(inverter; kw: number) at inverter optional.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
alarm bright(inverter, kw: number) at inverter.
bright(I, Kw) if power(I, Kw), Kw > 4.
"""
)
BUSES, EACH = range(1, 13), 8


def story(poletop):
    at = {f"i{bus}x{n}": bus for bus in BUSES for n in range(EACH)}
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", *(f"b{n},f1,p{n % 3 + 1}" for n in BUSES)],
        inverter=["id,bus,rated_kw", *(f"{name},b{bus},5" for name, bus in at.items())],
    )
    power = lambda name: ((f"inverter/{name}", "power"), {"kw": 4.5})
    clients = {
        n: Client(
            c, f"bus/b{n}", dict([((f"bus/b{n}", "voltage"), {"pu": 1}), *(power(it) for it in at if at[it] == n)])
        )
        for n in BUSES
    }
    c.start(*c.controllers, *(f"bus/b{n}" for n in BUSES))
    c.deploy(PROGRAM)
    needs(lambda: all(it == [5, "rule"] for it in c.rows("limit").values()), "control", gap=0.5)
    c.historian("--look 1s")
    needs(lambda: sum("bright" in it["message"] for it in c.alarms()) == len(at), "the alarms", gap=0.5)
    changes = {name: [] for name in at}

    def flap(name):
        readings, (key, values) = clients[at[name]].readings, power(name)
        while not WITHOUT:
            sleep(random.uniform(1.5, 3))
            del readings[key]
            changes[name].append((time.time(), "stopped"))
            sleep(random.uniform(3, 4))
            readings[key] = values
            changes[name].append((time.time(), "returned"))

    def cleared():
        events = map(json.loads, Path("history/events.jsonl").read_text().split("\n")[:-1])
        return [it for it in events if it["event"] == "cleared" and "bright" in it["message"]]

    for name in at:
        background(flap, name)
    until(lambda: len(cleared()) >= 5, 60 if WITHOUT else 220, 2)
    print(f"readings went {sum(map(len, changes.values())) // 2} times, and no inverter was ever under the level")
    wrong = []
    for event in cleared():
        when, what = max(it for it in changes[event["key"][2]] if it[0] < event["time_ms"] / 1000)
        wrong.append(
            f"alarm {event['id']} ({event['message']}) was cleared, {event['time_ms'] / 1000 - when:.2f} s after its reading {what}"
        )
    return wrong


main(story)
