"""A `hold` switch acknowledges a command to close, and stays open, as one under local control does. While the command stands SCADA
gives it as invalid. Some seconds after the command has ended, SCADA gives it as closed and valid, for good, though every
read-back says open. With --without it closes, and opens by itself afterwards.
"""
from time import sleep

from rig.cluster import Cluster
from rig.modbus import Device, ModbusMaster, mapped
from rig.story import WITHOUT, main, needs

RULES = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
fact order(switch; on: number) at switch.
output close(switch; on: number) at switch hold.
close(S, On) if order(S, On).
"""

def story(poletop):
    c, switch = Cluster(poletop, poles=[]), Device({0: 0})
    switch.ignores = not WITHOUT
    c.init(bus=["id,controller", "b,s1"], switch=["id,bus", "w,b"])
    c.wire("bus/b", mapped("w", switch.place, "output.close = { address = 0 }", "switch"))
    c.start(*c.controllers, "bus/b")
    c.deploy(RULES)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'indication = [{ name = "w", relation = "close", key = ["w"], column = "on", modbus = 0 }]')
    c.must("put order switch=w on=1")
    needs(lambda: switch.writes, "the command")
    sleep(7)
    print("while it stands:", ModbusMaster().indication(0))
    c.must("delete order switch=w")
    sleep(4)
    switch.registers[0] = 0
    sleep(15)
    c.show("why w")
    return ModbusMaster().indication(0) == 1 and "SCADA gives a switch that never closed as closed and valid"

main(story)
