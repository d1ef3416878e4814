"""A dead sensor raises an inverter above its envelope of 0, in `eval` and at the equipment. So do the loss of every
host, and then a restart of its gateway.
"""

import time

from rig.grids.coop import bench
from rig.story import main, needs, write


def story(poletop):
    c, d = bench(poletop)
    write("now/envelope.csv", "inverter,kw\ni1,0\n")
    if "limit,i1,0.0" not in c.checked("eval coop.rules --grid grid --readings now").said:
        return "the envelope is known and is 0, and `eval` gives more"
    write("rows.csv", "inverter,from,until,kw", "i1,2020-01-01T00:00:00Z,2090-01-01T00:00:00Z,0")
    c.must("schedule envelope --from rows.csv")
    needs(lambda: d["i1"].kw == 0, "the envelope", 30, 0.3)
    for name in c.controllers:
        c.kill(name)
    needs(lambda: d["i2"].kw == 2, "the neighbour's fail-safe")
    c.kill("bus/b1")
    d["i2"].registers[0] = 800
    c.start("bus/b1")
    needs(lambda: d["i2"].kw == 2 or d["i1"].kw > 0, "the fail-safe after the restart")
    time.sleep(1)
    if d["i1"].kw > 0:
        return f"the envelope is 0, and the inverter has {d['i1'].kw} kW"


main(story)
