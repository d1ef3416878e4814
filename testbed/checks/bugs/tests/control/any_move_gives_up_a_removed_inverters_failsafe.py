"""An inverter at 5 kW, with no timer, is out of reach and leaves the grid model, so its gateway holds it until it has its fail-safe
of 1 kW. Another inverter of that gateway is then moved. The first is given up, and keeps 5 kW for good. With --without none moves.
"""
import sys
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now, time_until, write

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""

def story(poletop):
    c, one = Cluster(poletop, poles=[]), Device()
    c.init(bus=["id,controller", "b,s1", "d,s1"], inverter=["id,bus", "i1,b", "i2,b", "i3,b", "i4,d"])
    c.wire("bus/b", mapped("i1", one.place, "[output.limit]\naddress = 0\nscale = 0.001"))
    Client(c, "bus/b", {("bus/b", "voltage"): {"pu": 1}}, ["inverter/i2", "inverter/i3"])
    Client(c, "bus/d", {("bus/d", "voltage"): {"pu": 1}}, ["inverter/i2", "inverter/i4"])
    c.start(*c.controllers, "bus/b", "bus/d")
    c.deploy(RULES)
    needs(lambda: one.registers.get(0) == 5000, "control")
    sleep(2)
    one.is_on = False
    write("cluster/grid/inverter.csv", "id,bus", "i2,b", "i3,b", "i4,d")
    c.deploy(RULES)
    sleep(8)
    if "restart" in sys.argv:
        for how in c.stop, c.kill:
            t = now(); how("bus/b"); print("ended in", now() - t)
            c.start("bus/b")
            sleep(2.5)
            print("back", time_until(lambda: c.rows("limit").get("i3") == [5, "rule"], 20))
            sleep(6)
    elif "restore" in sys.argv:
        c.show("backup bk")
        c.lose_every_keeper()
        c.show("restore bk --yes")
        sleep(10)
    elif not WITHOUT:
        write("cluster/grid/inverter.csv", "id,bus", "i2,d", "i3,b", "i4,d")
        print(c.deploy(RULES))
        sleep(8)
    c.show("status"); print(c.rows("limit"))
    one.is_on = True
    sleep(10)
    c.show("status")
    return one.registers[0] != 1000 and f"the removed inverter is in reach, and keeps its computed {one.registers[0] / 1000} kW"

main(story)
