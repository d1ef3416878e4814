"""A gateway restarts while no keeper leads. `watch` then shows its fail-safe as in force, and not in doubt, at a device
that it has left at a lower limit, and at one that has restarted at full power since. The gateway reads both back.
With --without the keepers have a leader.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

PROGRAM = (
    STREET
    + """failsafe limit(I, 3) if inverter(I, _, _).
limit(I, 1) if inverter(I, B, _), voltage(B, _), I = "i1".
limit(I, 4) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c, devices = street(poletop, 2), {1: Device(), 2: Device()}
    for n, device in devices.items():
        c.wire(f"bus/b{n}", mapped(f"i{n}", device.place, "[output.limit]\naddress = 0\nscale = 0.001"))
        Client(c, f"bus/b{n}", {(f"bus/b{n}", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1", "bus/b2")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [1, "rule"], "i2": [4, "rule"]}, "control", gap=0.3)
    sleep(3)
    if not WITHOUT:
        c.kill("s2", "s3")
    c.kill("bus/b1", "bus/b2")
    c.start("bus/b1", "bus/b2")
    sleep(8)
    devices[2].registers[0] = 5000
    sleep(20)
    shown, wrong = c.ask("watch limit --once"), []
    print(c.must("watch limit --once"), c.run("why i2").stdout, sep="")
    for name, value, source in shown["table"]["rows"]:
        has = devices[int(name[1:])].registers[0] / 1000
        if value != has and [name] not in shown.get("doubtful", []):
            wrong.append(f"{name} is shown at {value} ({source}), not in doubt, and has had {has} kW for 20 s")
    return wrong


main(story)
