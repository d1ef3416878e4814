"""Gateways restart with a disk from before a stop, and reach no controller. Their inverters are at 0, and can be read
back. Each misses a read or two just as the silence after the start ends, and is raised to its fail-safe of 5 kW.
With --without no read is missed.
"""

import shutil
from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, Refusal, mapped
from rig.story import WITHOUT, Void, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)
MAP = "[output.limit]\naddress = 0\nscale = 0.001"


def busy_at_times(kind):
    class Busy(kind):
        is_busy = False

        def read(self, address, count):
            if self.is_busy:
                raise Refusal(6)
            return super().read(address, count)

    return Busy()


def story(poletop):
    c, gateways = street(poletop, 3), ["bus/b1", "bus/b2", "bus/b3"]
    sunspec, busy, blinking = busy_at_times(Inverter), busy_at_times(Device), Device()
    c.wire("bus/b1", sunspec.entry("i1"))
    c.wire("bus/b2", mapped("i2", busy.place, MAP))
    c.wire("bus/b3", mapped("i3", blinking.place, MAP))
    for gateway in gateways:
        Client(c, gateway, {(gateway, "voltage"): {"pu": 1}})
    limits = lambda: {
        "SunSpec, busy": sunspec.limit_kw(),
        "map, busy": busy.registers.get(0, 0) / 1000,
        "map, link down": blinking.registers.get(0, 0) / 1000,
    }
    c.start(*c.controllers, *gateways)
    c.deploy(PROGRAM)
    needs(lambda: set(limits().values()) == {2}, "control")
    sleep(3)
    for gateway in gateways:
        shutil.copytree(c.folder(gateway) / "data", f"copies/{gateway}", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    if c.ask("stop --reason test")["confirmations"]["confirmed"] != 3:
        raise Void("the stop was not confirmed")
    sleep(2)
    c.kill(*c.controllers, *gateways)
    for gateway in gateways:
        shutil.rmtree(c.folder(gateway) / "data")
        shutil.copytree(f"copies/{gateway}", c.folder(gateway) / "data")
    c.start(*gateways)
    sleep(1.5)
    sunspec.is_busy, busy.is_busy, blinking.is_on = not WITHOUT, not WITHOUT, WITHOUT
    sleep(1.2)
    sunspec.is_busy, busy.is_busy, blinking.is_on = False, False, True
    sleep(15)
    print("15 s later:", limits())
    return [f"{name}: raised from 0 to {kw} kW under a saved stop" for name, kw in limits().items() if kw]


main(story)
