"""Two outstations run side by side with one profile and the same points. The master has used the first, turns a toggle and
the stop on through the second, and returns to the first. Every off is then refused. With --without it uses only the first.
"""

from time import sleep

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, main, needs, write

POINTS = """toggle = [{ name = "tag", fact = "tag", row = { inverter = "i1" }, modbus = 0 }]
stop = [{ name = "stop", modbus = 1 }]"""


def story(poletop):
    c, _ = bench(poletop)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', POINTS)
    write("second.toml", 'modbus = { listen = "127.0.0.1:5021" }', POINTS)
    c.spawn("second", "scada second.toml", "operate")
    needs(lambda: "Serving" in c.log("second"), "the second outstation")
    first, second = ModbusMaster(), ModbusMaster(5020 if WITHOUT else 5021)
    for coil, name in enumerate(("toggle", "stop")):
        if first.set_coil(coil, True) or first.set_coil(coil, False) or second.set_coil(coil, True):
            raise Void("a command was refused")
        offs = [(sleep(1), first.set_coil(coil, False))[1] for _ in range(5)]
        if all(offs):
            yield f"the master cannot turn its own {name} off: exceptions {offs}; {c.log('scada').splitlines()[-1]}"


main(story)
