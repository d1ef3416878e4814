"""A rollback across a move previews no effect, asks nothing, and leaves the inverter with no writer."""

import time
from pathlib import Path

from rig.grids.coop import OPERATORS, bench
from rig.story import main, needs, write


def story(poletop):
    c, d = bench(poletop)
    write("grid/inverter.csv", Path("grid/inverter.csv").read_text().replace("i1,b1", "i1,b2"))
    c.init(OPERATORS)
    c.checked("deploy --grid cluster/grid --yes")
    time.sleep(4)
    needs(lambda: "bus/b2" in c.run("why i1").said and d["i1"].kw == 8, "the move", 30, 0.3)
    r = c.show("rollback")
    if r.returncode:
        return None
    time.sleep(8)
    watch = c.show("watch limit i1 --once").said
    c.show("stop --reason order", "ann")
    print("Under the stop, i1 holds", d["i1"].kw, "kW.")
    if "unwritten" in watch and "0 of 3 setpoints would move" in r.said:
        return "the preview said that nothing would move, and i1 can no longer be controlled or stopped"


main(story)
