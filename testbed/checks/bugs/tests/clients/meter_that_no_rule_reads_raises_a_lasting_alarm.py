"""Each inverter follows the voltage of its own bus, and b2 has a meter and no inverter. The historian expects b2's
minutes, and the keepers never ask for them. A high alarm that they are "not being fetched" stands on a healthy grid.
With --without, b2 has an inverter.
"""

from rig.equipment import Bus
from rig.grids.street import STREET, Street
from rig.story import WITHOUT, main, needs, until

PROGRAM = f"""{STREET}
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.05.
"""


def story(poletop: str) -> list[str]:
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "b1,f1,p1", "b2,f1,p1"],
        inverter=["id,bus,rated_kw", "i1,b1,5", *["i2,b2,5"] * WITHOUT],
    )
    c.start(*c.controllers, "bus/b1", "bus/b2")
    Bus(c, "bus/b1", ["inverter/i1"])
    Bus(c, "bus/b2", ["inverter/i2"] * WITHOUT)
    c.deploy(PROGRAM)
    needs(lambda: c.record.held("inverter/i1") == 5 and "b2" in c.rows("voltage"), "control, and b2's voltage")
    c.historian()
    until(lambda: any("fetched" in it["message"] for it in c.alarms()), 25, 1)
    c.show("why b2 --at '8s ago'")
    return [it["message"] for it in c.alarms() if "fetched" in it["message"]]


main(story)
