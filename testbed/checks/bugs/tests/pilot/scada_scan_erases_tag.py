"""A master that writes an unchanged `off` on each scan deletes the tag that a crew has put since."""

import time

from rig.grids.coop import bench
from rig.modbus import ModbusMaster
from rig.story import main, needs


def story(poletop):
    c, d = bench(poletop)
    c.scada(
        'poll_s = 1\n[modbus]\nlisten = "127.0.0.1:5020"\n[[toggle]]\nname = "i1 tag"\nfact = "tag"\nrow = { inverter = "i1" }\nmodbus = 0\n'
    )
    master = ModbusMaster()
    for _ in range(3):
        master.set_coil(0, False)
        time.sleep(1)
    c.checked("put tag inverter=i1", "ann")
    needs(lambda: d["i1"].kw == 0, "the tag", 30, 0.3)
    for _ in range(3):
        time.sleep(1)
        master.set_coil(0, False)
    time.sleep(2)
    facts = c.checked("facts").said
    c.show("history")
    print("i1 holds", d["i1"].kw, "kW.")
    if "inverter=i1" not in facts:
        return "the master changed nothing, and ann's tag is gone"


main(story)
