"""A map has `scale = 0.1` and `max = 7.6`, the inverter's rating. At full power the register reads 76, and the reading
is dropped as out of bounds, so the inverter fails safe. With --without, `max` and the reading are both 7.5.
"""

from rig.grids.yard import TABLES, Yard
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, until

FULL = 75 if WITHOUT else 76
MAP = f"[input.power]\nkw = {{ address = 1, scale = 0.1, max = {FULL / 10} }}\n[output.limit]\naddress = 10\n"
PROGRAM = f"""{TABLES}
input power(inverter; kw: number) at inverter.
limit(I, 8) if power(I, _).
"""


def story(poletop: str) -> str | None:
    device = Device({1: 30})
    c = Yard(poletop, {"pv1": mapped("pv1", device.place, MAP)}, PROGRAM)
    needs(lambda: device.registers.get(10) == 8, "control")
    device.registers[1] = FULL
    has_failed_safe = until(lambda: device.registers[10] == 0, 6)
    c.show("why pv1")
    return "a reading that equals `max` is missing" if has_failed_safe and not c.rows("power") else None


main(story)
