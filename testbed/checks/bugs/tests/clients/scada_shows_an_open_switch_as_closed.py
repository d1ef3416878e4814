"""A `hold` switch was closed by a command that has ended. It then opens by itself, and the gateway reads that back five times a
second. SCADA gives it as closed and valid, and `why` says that it is 1. With --without it stays closed.
"""

from time import sleep

from rig.grids.switch import POINTS, one_switch
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs


def story(poletop):
    c, switch = one_switch(poletop)
    c.must("put order switch=w on=1")
    needs(lambda: switch.registers[0] == 1, "the switch closed")
    c.must("delete order switch=w")
    sleep(4)
    c.scada(*POINTS)
    master, switch.registers[0] = ModbusMaster(), int(WITHOUT)
    sleep(20)
    c.show("why w")
    return master.indication(0) not in (None, switch.registers[0]) and "SCADA gives an open switch as closed and valid"


main(story)
