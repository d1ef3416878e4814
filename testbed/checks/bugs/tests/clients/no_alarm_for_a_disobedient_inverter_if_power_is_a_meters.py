"""The program declares `power` for a feeder's meter, not for inverters. An inverter that makes 4 kW under a limit of 1
then never raises the alarm "ignores its setpoint", though powers "are watched whether or not the program reads
them". With --without the program has no `power` at all.
"""

import json

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, until

PROGRAM = (
    STREET
    + ("" if WITHOUT else "input power(bus; kw: number) at bus optional.\n")
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, 1) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c = street(poletop, 1)
    client = Client(
        c,
        "bus/b1",
        {("bus/b1", "voltage"): {"pu": 1}, ("bus/b1", "power"): {"kw": 9}, ("inverter/i1", "power"): {"kw": 4}},
    )
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: client.value("inverter/i1") == 1, "control")
    c.historian()
    raised = until(lambda: "ignores" in json.dumps(c.alarms()), 40, 1)
    print(c.must("alarms"))
    return [] if raised else ["40 s of 4 kW under a limit of 1 raised no alarm"]


main(story)
