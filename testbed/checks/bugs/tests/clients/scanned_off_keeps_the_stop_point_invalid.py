"""A Modbus master writes each output and then reads its coils, once a second. Each "off" to the stop point, which changes
nothing, makes that point invalid until the next poll, so the master never reads it. With --without it writes only the toggle.
"""

from time import sleep

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

POINTS = """modbus = { listen = "127.0.0.1:5020" }
stop = [{ name = "stop", modbus = 0 }]
toggle = [{ name = "tag", fact = "tag", row = { inverter = "i1" }, modbus = 1 }]"""


def story(poletop):
    c, _ = bench(poletop)
    c.scada(POINTS)
    master, read = ModbusMaster(), []
    needs(lambda: master.coil(0) == 0, "the stop point")
    for _ in range(12):
        master.set_coil(1 if WITHOUT else 0, False)
        read.append(master.coil(0))
        sleep(1)
    print(read)
    return read.count(None) > 6 and f"on a healthy cluster the stop point was invalid in {read.count(None)} scans of 12"


main(story)
