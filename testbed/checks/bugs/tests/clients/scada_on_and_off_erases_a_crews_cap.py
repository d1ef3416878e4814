"""A crew holds an inverter at 0 with a lasting `cap`. A toggle that caps it at 4 kW is turned on and off. The crew's row is
gone, and the inverter has full power. With --without the toggle is only turned off.
"""

from time import sleep

from rig.grids.coop import RULES, bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

CAP = "fact cap(inverter; kw: number) at inverter.\nlimit(I, Kw) if cap(I, Kw).\n"
POINTS = """modbus = { listen = "127.0.0.1:5020" }
toggle = [{ name = "half", fact = "cap", row = { inverter = "i1", kw = "4" }, modbus = 0 }]"""


def story(poletop):
    c, units = bench(poletop, rules=RULES + CAP)
    c.scada(POINTS)
    c.must("put cap inverter=i1 kw=0", "ann")
    needs(lambda: units["i1"].kw == 0, "the cap")
    print("exceptions:", [ModbusMaster().set_coil(0, is_on) for is_on in (not WITHOUT, False)])
    sleep(3)
    c.show("facts")
    return units["i1"].kw > 0 and f"after an on and an off ann's row is gone, and i1 has {units['i1'].kw} kW"


main(story)
