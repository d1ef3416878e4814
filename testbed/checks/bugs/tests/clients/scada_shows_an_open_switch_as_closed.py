"""A `hold` switch was closed by a command that has ended. It then opens by itself, and the gateway reads that back five times a
second. SCADA gives it as closed and valid, and `why` says that it is 1. With --without it stays closed.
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
    c.init(bus=["id,controller", "b,s1"], switch=["id,bus", "w,b"])
    c.wire("bus/b", mapped("w", switch.place, "output.close = { address = 0 }", "switch"))
    c.start(*c.controllers, "bus/b")
    c.deploy(RULES)
    c.must("put order switch=w on=1")
    needs(lambda: switch.registers[0] == 1, "the switch closed")
    c.must("delete order switch=w")
    sleep(4)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'indication = [{ name = "w", relation = "close", key = ["w"], column = "on", modbus = 0 }]')
    master, switch.registers[0] = ModbusMaster(), int(WITHOUT)
    sleep(20)
    c.show("why w")
    return master.indication(0) not in (None, switch.registers[0]) and "SCADA gives an open switch as closed and valid"


main(story)
