"""Inverters show the stop in their limit's register, and go on making 4 kW, which the gateway reads five times a second.
They are counted as having confirmed the stop, for good, if that reading is withheld from the rules for any other reason.
With --without those reasons are left out, and each is CONTRADICTED.
"""

from time import sleep

from rig.cluster import Cluster
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs
from rig.sunspec import SunSpec, plain

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 5) if inverter(I, _).
limit(I, 4.5) if power(I, _).
"""
MAP = """output.limit = { address = 0, scale = 0.01 }
[input.power]
kw = { address = 1, scale = 0.01, max = 8 }
available_kw = { address = 2, scale = 0.01, max = 8 }"""


def story(poletop):
    c = Cluster(poletop, poles=[])
    maps = {it: Device({0: 500, 1: 400, 2: 400}) for it in ("other_column", "over_max")}
    inverters = {it: SunSpec(plain(103)) for it in ("says_fault", "twice_wmax")}
    for it in inverters.values():
        it[103, 12] = 4000
    if not WITHOUT:
        inverters["twice_wmax"][121, 0] = 1500
    c.init(bus=["id,controller", "b,s1"], inverter=["id,bus", *(f"{it},b" for it in maps | inverters)])
    c.wire("bus/b", *(it.entry(name) for name, it in inverters.items()), *(mapped(name, it.place, MAP) for name, it in maps.items()))
    c.start(*c.controllers, "bus/b")
    c.deploy(RULES)
    needs(lambda: all(it.registers[0] == 450 for it in maps.values()), "control")
    if not WITHOUT:
        inverters["says_fault"][103, 36] = 7
        maps["other_column"].registers[2] = 0xFFFF
        maps["over_max"].registers[1] = 810
    sleep(4)
    said = c.show("stop").said
    for name in maps | inverters:
        if name not in said:
            yield f"{name} has confirmed the stop, and its register of power shows 4 kW or more"


main(story)
