"""A `hold` switch acknowledges a command to close, and stays open, as one under local control does. While the command stands SCADA
gives it as invalid. Some seconds after the command has ended, SCADA gives it as closed and valid, for good, though every
read-back says open. With --without it closes, and opens by itself afterwards.
"""
from time import sleep

from rig.grids.switch import POINTS, one_switch
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs


def story(poletop):
    c, switch = one_switch(poletop, ignores=not WITHOUT)
    c.scada(*POINTS)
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
