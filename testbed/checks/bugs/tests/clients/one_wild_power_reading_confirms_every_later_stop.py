"""An inverter shows the limit that it is sent and does not obey it. Its power register has once read 0xFFFFFFF0, in a
glitch. From then on a stop is confirmed while it makes 4 kW. With --without it never read that.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

PROGRAM = (
    STREET
    + """input power(inverter; kw: 0..100) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _), power(I, _).
"""
)
MAP = '[input.power]\nkw = { address = 2, type = "u32", scale = 0.001 }\n[output.limit]\naddress = 0\nscale = 0.001'


def story(poletop):
    c, device = street(poletop, 1), Device({3: 4000})
    c.wire("bus/b1", mapped("i1", device.place, MAP))
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: device.registers.get(0) == 5000, "control")
    if not WITHOUT:
        device.registers.update({2: 0xFFFF, 3: 0xFFF0})
    sleep(0.5)
    device.registers.update({2: 0, 3: 4000})
    sleep(4)
    stop = c.show("stop --reason test")
    power = c.rows("power")
    print("`watch power`:", power)
    return stop.returncode == 0 and f"the stop is confirmed, while poletop itself shows the power as {power}"


main(story)
