"""A deploy adds an inverter, and two of three keepers die a few seconds later. The historian goes on fetching through
the third, throws the new inverter's minutes away, and never fetches them again. With --without the keepers die 20 s
after the deploy.
"""

import time
from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, now

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)


def story(poletop):
    c = street(poletop, 1)
    # At 3,600 kW each second is a kWh.
    readings = lambda kw: {
        ("bus/b1", "voltage"): {"pu": 1},
        ("inverter/i1", "power"): {"kw": kw},
        ("inverter/i2", "power"): {"kw": kw},
    }
    client = Client(c, "bus/b1", readings(0))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: client.value("inverter/i1") == 5, "control")
    c.init(inverter=["id,bus,rated_kw", "i1,b1,5", "i2,b1,5"])
    sleep(-time.time() % 15 + 1.5)
    c.historian("--period 15s")
    sleep(15 + (3 - time.time()) % 15)
    c.deploy(PROGRAM)
    needs(lambda: client.value("inverter/i2") == 5, "the new inverter under control", 8)
    sleep(20 if WITHOUT else 1)
    c.kill("s2", "s3")
    client.readings, began = readings(3600), now()
    sleep(90)
    c.start("s2", "s3")
    c.leader()
    sleep(10)
    client.readings, made = readings(0), now() - began
    sleep(50)
    kwh = {row["customer"]: row["energy_kwh"] for row in c.ask("report --by customer --from 2020-01-01")["rows"]}
    print(f"each made {made:.1f} kWh\n{c.must('report --by customer --from 2020-01-01')}")
    return [
        f"{name} has {kwh.get(name, 0):.1f} of its {made:.1f} kWh, though its gateway never restarted"
        for name in ("i1", "i2")
        if kwh.get(name, 0) < made - 2
    ]


main(story)
