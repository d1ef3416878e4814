"""Inverter i1 dies and is taken out of the grid model. Its replacement i9 is on the next bus, has its Modbus address, and is under
a crew's override of 0. When it is switched on, the old gateway, which still holds i1, writes it i1's fail-safe of 5 kW.
With --without i1 leaves the model before it dies.
"""
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now, write

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 5) if inverter(I, _).
limit(I, 2) if inverter(I, B), voltage(B, _).
"""
MAP = "[output.limit]\naddress = 0\nscale = 0.001"

def story(poletop):
    c, unit = Cluster(poletop, poles=[]), Device()
    c.init(bus=["id,controller", "b,s1", "d,s1"], inverter=["id,bus", "i1,b", "i2,b", "i3,d"])
    c.wire("bus/b", mapped("i1", unit.place, MAP))
    Client(c, "bus/b", {("bus/b", "voltage"): {"pu": 1}}, ["inverter/i2"])
    Client(c, "bus/d", {("bus/d", "voltage"): {"pu": 1}}, ["inverter/i3"])
    c.start(*c.controllers, "bus/b", "bus/d")
    c.deploy(RULES)
    needs(lambda: unit.registers.get(0) == 2000, "control")
    sleep(2)
    unit.is_on = WITHOUT
    write("cluster/grid/inverter.csv", "id,bus", "i2,b", "i3,d", "i9,d")
    c.deploy(RULES)
    sleep(10)
    unit.is_on = False
    c.wire("bus/d", mapped("i9", unit.place, MAP))
    c.must("override crew limit --at-most 0 --on inverter/i9 --reason work --timeout 3s")
    unit.registers[0], back, unit.is_on = 0, now(), True
    sleep(12)
    written = [(round(at - back, 2), word / 1000) for at, _, word in unit.writes if at > back]
    print("written to i9 (s, kW):", written)
    c.show("overrides crew")
    return any(kw for _, kw in written) and "under its override of 0, i9 was written i1's fail-safe"

main(story)
