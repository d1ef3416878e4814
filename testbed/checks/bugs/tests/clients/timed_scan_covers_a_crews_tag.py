"""A toggle has a `column` and `for_s`, and its master writes an unchanged off on each scan. A crew's tag is saved between
the outstation's look at the facts and its put. That covers the tag for all of `for_s`, so the inverter runs. With
--without, the master pauses while the crew saves.
"""

from time import sleep

from rig.grids.coop import RULES, bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, background, main

LOCKOUT = "fact lockout(inverter; shut: 0..1) at inverter.\nlimit(I, 0) if lockout(I, S), S > 0.\n"
POINTS = """modbus = { listen = "127.0.0.1:5020" }
toggle = [{ name = "i1", fact = "lockout", row = { inverter = "i1" }, column = "shut", for_s = 600, modbus = 0 }]"""


def story(poletop):
    c, units = bench(poletop, rules=RULES + LOCKOUT)
    c.scada(POINTS)
    master = ModbusMaster()
    for n in range(120):
        crew = background(c.must, "put lockout inverter=i1 shut=1", "ann")
        crew.join(None if WITHOUT else n % 40 * 0.0005)
        master.set_coil(0, False)
        crew.join()
        if "shut=0" in c.must("facts"):
            sleep(3)
            c.show("facts")
            return units["i1"].kw > 0 and f"in try {n + 1}, ann's tag was saved, and i1 has {units['i1'].kw} kW"
        c.must("delete lockout inverter=i1 --all", "ann")
    c.show("history")


main(story)
