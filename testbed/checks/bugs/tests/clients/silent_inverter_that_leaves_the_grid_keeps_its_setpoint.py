"""An inverter with no timer is out of reach for 12 s, and meanwhile is deleted from the grid model. No other gateway is
given it, and its own runs on. It keeps its computed 5 kW for good. With --without it stays in reach.
"""

from time import sleep

from rig.grids.yard import CAPPED, Yard
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, until

MAP = "[output.limit]\naddress = 10\n"


def story(poletop: str) -> str | None:
    devices = {"pv1": Device(), "pv2": Device()}
    c, leaver = Yard(poletop, {name: mapped(name, it.place, MAP) for name, it in devices.items()}, CAPPED), devices["pv1"]
    needs(lambda: leaver.registers.get(10) == 5, "control")
    leaver.is_on = WITHOUT
    c.must("grid delete inverter id=pv1 --yes")
    sleep(12)
    leaver.is_on = True
    return None if until(lambda: leaver.registers[10] != 5, 10) else "it still has its computed setpoint"


main(story)
