"""A master writes the same 5 kW to a `[[command]]` on each scan. A crew puts `cap i0_0 kw=0`. The next scan takes that row away
for good, and the inverter starts. With --without the point is a toggle with the same row, whose scan is refused.
"""

import struct
from time import sleep

from rig.grids.farm import Farm
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

COMMAND = 'command = [{ name = "cap", fact = "cap", row = { inverter = "i0_0" }, column = "kw", range = [0, 5], modbus = 0 }]'
TOGGLE = 'toggle = [{ name = "cap", fact = "cap", row = { inverter = "i0_0", kw = "5" }, modbus = 0 }]'


def story(poletop):
    c = Farm(poletop)
    c.simple(buses=1)
    points = 'modbus = { listen = "127.0.0.1:5020" }', TOGGLE if WITHOUT else COMMAND
    c.scada(*points)

    def scan():
        master = ModbusMaster()
        print(master.set_coil(0, True) if WITHOUT else master._call(struct.pack(">BHHBf", 16, 0, 2, 4, 5)))

    scan()
    c.must("put cap inverter=i0_0 kw=0")
    needs(lambda: c.record.held("inverter/i0_0") == 0, "the crew's cap")
    scan()
    c.kill("scada")
    c.scada(*points)
    scan()
    sleep(3)
    c.show("facts")
    return c.record.held("inverter/i0_0") != 0 and "a repeated command erased the crew's cap, and the inverter runs"


main(story)
