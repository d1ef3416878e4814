"""A setpoint does not fit its register's type: -3 kvar in the default u16, and 100 kW in a u16 of watts. The gateway
writes 0 and 65.535, and `watch`, `why`, `status` and SCADA show -3 and 100 as in force. No override, `min` or `max`
is involved. With --without the types fit.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

PROGRAM = (
    STREET
    + """output reactive(inverter; kvar: number) at inverter.
failsafe limit(I, 0) if inverter(I, _, _).
failsafe reactive(I, 0) if inverter(I, _, _).
limit(I, 100) if inverter(I, B, _), voltage(B, _).
reactive(I, -3) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c, device, wrong = street(poletop, 1), Device(), []
    step, kind = (0.01, 'type = "i16"') if WITHOUT else (0.001, "")
    c.wire(
        "bus/b1",
        mapped(
            "i1",
            device.place,
            f"[output.limit]\naddress = 0\nscale = {step}\n[output.reactive]\naddress = 1\nscale = 0.001\n{kind}",
        ),
    )
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit")["i1"][1] in ("rule", "unwritten"), "control", gap=0.3)
    sleep(8)
    for output, has in [
        ("limit", device.registers.get(0, 0) * step),
        ("reactive", ((device.registers.get(1, 0) ^ 0x8000) - 0x8000) / 1000),
    ]:
        value, source = c.rows(output)["i1"]
        print(f"{output}: watch shows {value} ({source}); the register has {has}")
        if source == "rule" and abs(value - has) > 0.01:
            wrong.append(f"{output} is shown as {value}, in force, and the device was written {has}")
    return wrong


main(story)
