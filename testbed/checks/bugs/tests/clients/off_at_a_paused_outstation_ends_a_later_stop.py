"""A master turns the stop on, and later off, but its outstation has paused. After a second with no answer it goes to the
twin, turns the stop off there, and then on again. The first outstation resumes, and the old off lifts the new stop. So
too with a toggle. With --without the first outstation resumes before the new on.
"""

import signal
from time import sleep

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, background, main, needs, until, write

POINTS = """toggle = [{ name = "tag", fact = "tag", row = { inverter = "i1" }, modbus = 0 }]
stop = [{ name = "stop", modbus = 1 }]"""


def story(poletop):
    c, units = bench(poletop)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', POINTS)
    write("second.toml", 'modbus = { listen = "127.0.0.1:5021" }', POINTS)
    c.spawn("second", "scada second.toml", "operate")
    needs(lambda: "Serving" in c.log("second"), "the second outstation")
    first, second = ModbusMaster(), ModbusMaster(5021)
    for coil, (name, unit) in enumerate((("tag", units["i1"]), ("stop", units["i3"]))):
        if first.set_coil(coil, True):
            raise Void("the first on was refused")
        c.send(signal.SIGSTOP, "scada")
        sleep(0.1)
        off = background(first.set_coil, coil, False)
        sleep(1)
        if WITHOUT:
            c.send(signal.SIGCONT, "scada")
            off.join()
        if second.set_coil(coil, False) or second.set_coil(coil, True):
            raise Void("the twin refused a command")
        sleep(1)
        needs(lambda unit=unit: unit.kw == 0, f"the {name}", 4)
        c.send(signal.SIGCONT, "scada")
        off.join()
        if until(lambda unit=unit: unit.kw > 0, 4):
            yield f"the last command turned the {name} on, and its inverter has {unit.kw} kW"


main(story)
