"""In one period one sensor is silent for 12 s, and another for 2 s, later. Asked about a time at which only the first
was silent, `why --at` can blame the second for all of the fail-safe. With --without the second is never silent.
"""

import time
from datetime import datetime, timezone
from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
peak(F, max V) if bus(B, F, _), voltage(B, V).
limit(I, R) if inverter(I, B, R), bus(B, F, _), peak(F, V), V < 1.1.
"""
)


def story(poletop):
    c, wrong = street(poletop, 3), []
    readings = lambda n: {(f"bus/b{n}", "voltage"): {"pu": 1}}
    buses = {n: Client(c, f"bus/b{n}", readings(n), [f"inverter/i{n}"]) for n in (1, 2, 3)}
    c.start(*c.controllers, "bus/b1", "bus/b2", "bus/b3")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit")["i1"] == [5, "rule"], "control", gap=0.3)
    c.historian("--period 30s")
    next_period = lambda: sleep(30 - time.time() % 30)
    sleep(5), next_period()
    times = {}
    for long, brief in [(2, 3), (3, 2)]:
        sleep(2)
        buses[long].readings = {}
        sleep(6)
        times[long, brief] = datetime.now(timezone.utc).isoformat()
        sleep(6)
        buses[long].readings = readings(long)
        sleep(6)
        buses[brief].readings = readings(brief) if WITHOUT else {}
        sleep(2)
        buses[brief].readings = readings(brief)
        next_period()
    sleep(5)
    for (long, brief), at in times.items():
        said = c.ask(f"why i1 --at {at}")["summary"]
        print(f"at a time when only b{long} was silent: {said}")
        if f"b{brief}" in said and f"b{long}" not in said:
            wrong.append(f"b{long} was silent for 12 s and b{brief} for 2 s, later: {said}")
    return wrong


main(story)
