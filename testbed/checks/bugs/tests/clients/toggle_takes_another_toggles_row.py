"""Two toggles tag one inverter, each with its own reason. The first is turned on, and the second on and off. That ends the
first one's tag, and the inverter runs. With --without, the second is only turned off.
"""

from time import sleep

from rig.grids.coop import RULES, bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

LOCKOUT = "fact lockout(inverter; reason: text) at inverter.\nlimit(I, 0) if lockout(I, _).\n"
POINTS = """modbus = { listen = "127.0.0.1:5020" }
toggle = [
    { name = "crew", fact = "lockout", row = { inverter = "i1", reason = "crew" }, modbus = 0 },
    { name = "market", fact = "lockout", row = { inverter = "i1", reason = "market" }, modbus = 1 },
]"""


def story(poletop):
    c, units = bench(poletop, rules=RULES + LOCKOUT)
    c.scada(POINTS)
    master = ModbusMaster()
    master.set_coil(0, True)
    needs(lambda: units["i1"].kw == 0, "the tag")
    print("the second:", [master.set_coil(1, it) for it in ([False] if WITHOUT else [True, False])])
    sleep(3)
    c.show("facts")
    return units["i1"].kw > 0 and f"the crew's toggle was never turned off, and i1 has {units['i1'].kw} kW"


main(story)
