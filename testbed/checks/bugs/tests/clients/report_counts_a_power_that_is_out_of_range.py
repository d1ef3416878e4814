"""For two seconds a mapped inverter's register of power reads 0xfff0, which is 6,552 kW. The program declares
`kw: 0..10`, so that is a missing reading. `report` credits the customer with its energy. With --without it reads 3 kW.
"""

from time import sleep

from rig.grids.yard import TABLES, Yard
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now

MAP = "[input.power]\nkw = { address = 1, scale = 0.1 }\n[output.limit]\naddress = 10\n"
PROGRAM = f"""{TABLES}
input power(inverter; kw: 0..10) at inverter.
limit(I, R) if inverter(I, _, R), power(I, _).
"""


def story(poletop: str) -> str | None:
    began, device = now(), Device({1: 30})
    c = Yard(poletop, {"pv1": mapped("pv1", device.place, MAP)}, PROGRAM)
    needs(lambda: device.registers.get(10) == 5, "control")
    c.historian()
    device.registers[1] = 30 if WITHOUT else 0xFFF0
    sleep(2)
    device.registers[1] = 30
    sleep(8)
    kwh, most = c.ask("report")["total"]["energy_kwh"], 10 * (now() - began) / 3600
    return f"the report has {kwh:.3f} kWh, and 10 kW throughout would be {most:.3f}" if kwh > most else None


main(story)
