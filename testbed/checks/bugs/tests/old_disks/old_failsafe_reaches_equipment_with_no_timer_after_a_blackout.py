"""An output of a device with a register map and no timer is declared `hold`, and is given 1 kW. The controllers restart,
and its gateway returns with an old disk. It writes the first program's fail-safe of 3 kW over the held value.

--without: the controllers do not restart.
"""

import shutil
from time import sleep

from rig.grids.yard import Yard
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

MAP = "[output.limit]\naddress = 10\nscale = 0.001\n"
LIMIT = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact cap(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter"""
LEASED = f"{LIMIT}.\nfailsafe limit(I, 3) if inverter(I, _, _).\nlimit(I, 4) if inverter(I, _, _).\n"
HELD = f"{LIMIT} hold.\nlimit(I, K) if cap(I, K).\n"


def story(poletop):
    device = Device()
    yard = Yard(poletop, {"pv1": mapped("pv1", device.place, MAP)}, LEASED)
    disk = yard.folder("bus/pv1") / "data"
    needs(lambda: device.registers.get(10) == 4000, "control")
    shutil.copytree(disk, "copy", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    yard.deploy(HELD, "")
    yard.must("put cap inverter=pv1 kw=1")
    needs(lambda: device.registers[10] == 1000, "the held value")
    yard.must("delete cap inverter=pv1")
    sleep(5)
    needs(lambda: device.registers[10] == 1000, "the held value stay")
    yard.kill("bus/pv1")
    yard.wipe("bus/pv1")
    shutil.copytree("copy", disk)
    if not WITHOUT:
        yard.kill(*yard.controllers)
        yard.start(*yard.controllers)
        yard.await_leader()
    yard.start("bus/pv1")
    sleep(15)
    return device.registers[10] != 1000 and f"the held 1 kW has become {device.registers[10] / 1000} kW"


main(story)
