"""One inverter's sensor is dead, and an operator acknowledges its fail-safe. Then every other inverter of the feeder
fails safe. Nothing is raised or logged, and the list has all four as acknowledged. With --without, the first has recovered.
"""

from typing import Any

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, until

PROGRAM = f"""{STREET}
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""


def story(poletop: str) -> str | None:
    c, numbers = street(poletop, 4), range(1, 5)
    c.start(*c.controllers, *(f"bus/b{n}" for n in numbers))
    sensors = [Client(c, f"bus/b{n}", {(f"bus/b{n}", "voltage"): {"pu": 1.0}}, [f"inverter/i{n}"]) for n in numbers]
    c.deploy(PROGRAM)
    needs(lambda: all(c.record.held(f"inverter/i{n}") == 5 for n in numbers), "control")
    c.historian()

    def alarms() -> list[Any]:
        return [it for it in c.alarms() if "fail-safe" in it["message"]]

    healthy, sensors[0].readings = sensors[0].readings, {}
    first = needs(alarms, "the first alarm", gap=0.5)[0]
    c.must(f"alarms --ack {first['id']} --note 'its sensor will be mended next week'")
    if WITHOUT:
        sensors[0].readings = healthy
        needs(lambda: not alarms(), "its end", gap=0.5)
    for sensor in sensors:
        sensor.readings = {}
    is_raised = until(lambda: any(not it["acknowledged_by"] for it in alarms()), 15, 0.5)
    c.show("alarms")
    c.show("alarms --log")
    return None if is_raised else "a whole feeder has failed safe, and no alarm asks for attention"


main(story)
