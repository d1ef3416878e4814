"""A meter on the socket gives `pu` 1.0 and `lowest_pu` 0.9, which raises an alarm. It then leaves `lowest_pu` out, and
the alarm clears, where it should stay as one that cannot be seen. With --without, the whole reading is lost.
"""

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, until

PROGRAM = f"""{STREET}
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""


def story(poletop: str) -> str | None:
    c = street(poletop, 1)
    c.start(*c.controllers, "bus/b1")
    meter = Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1.0, "lowest_pu": 0.9}}, ["inverter/i1"])
    c.deploy(PROGRAM)
    c.historian()
    needs(lambda: any("0.900" in it["message"] for it in c.alarms()), "the alarm", gap=0.5)
    meter.readings = {} if WITHOUT else {("bus/b1", "voltage"): {"pu": 1.0}}
    is_cleared = until(lambda: any("0.900" in it["message"] and it["cleared_ms"] for it in c.alarms()), 10, 0.5)
    c.show("alarms")
    return "the alarm cleared, though the low phase was never seen to recover" if is_cleared else None


main(story)
