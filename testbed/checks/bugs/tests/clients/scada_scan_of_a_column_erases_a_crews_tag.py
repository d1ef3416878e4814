"""A toggle with a `column` stands for a tag. Its master writes an unchanged off on each scan. A crew puts the tag, and the
next scan replaces the crew's row for good: the inverter goes from 0 to full power. With --without the master has stopped.
"""

from time import sleep

from rig.grids.coop import RULES, bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

LOCKOUT = "fact lockout(inverter; shut: 0..1) at inverter.\nlimit(I, 0) if lockout(I, S), S > 0.\n"
POINTS = """modbus = { listen = "127.0.0.1:5020" }
toggle = [{ name = "i1", fact = "lockout", row = { inverter = "i1" }, column = "shut", modbus = 0 }]"""


def story(poletop):
    c, units = bench(poletop, rules=RULES + LOCKOUT)
    c.scada(POINTS)
    master = ModbusMaster()
    scans = lambda: [(sleep(0.5), master.set_coil(0, False))[1] for _ in range(3)]
    scans()
    c.must("put lockout inverter=i1 shut=1", "ann")
    needs(lambda: units["i1"].kw == 0, "the tag")
    if not WITHOUT:
        print("scans:", scans())
    sleep(3)
    c.show("facts")
    return units["i1"].kw > 0 and f"the master changed nothing, ann's row is gone, and i1 has {units['i1'].kw} kW"


main(story)
