"""The program reads `voltage` from its inverters. The historian then takes each bus's meter to be on no feeder, so one
that stays over its feeder's ceiling raises no alarm. With --without, the program declares no `voltage`.
"""

from rig.equipment import Client
from rig.grids.street import STREET, Street
from rig.story import WITHOUT, main, needs, until

VOLTAGE = "" if WITHOUT else "input voltage(inverter; pu: number) at inverter."
PROGRAM = f"""{STREET.replace("input voltage(bus; pu: number) at bus.", VOLTAGE)}
fact ceiling(feeder; pu: number) at feeder.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""


def story(poletop: str) -> str | None:
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "b1,f1,p1", "b2,f1,p2"],
        inverter=["id,bus,rated_kw", "i1,b1,5"],
        ceiling=["feeder,pu", "f1,1.03"],
    )
    c.start(*c.controllers, "bus/b1", "bus/b2")
    Client(c, "bus/b1", {("inverter/i1", "voltage"): {"pu": 1.0}})
    Client(c, "bus/b2", {("bus/b2", "voltage"): {"pu": 1.045}})
    c.deploy(PROGRAM)
    needs(lambda: c.record.held("inverter/i1") == 5, "control")
    c.historian()
    is_raised = until(lambda: any("1.045" in it["message"] for it in c.alarms()), 35, 1)
    c.show("alarms")
    return None if is_raised else "35 s at 1.045 pu, over a ceiling of 1.03, raised no alarm"


main(story)
