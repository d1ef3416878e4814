"""An inverter's id begins with `=`. In `report --csv` it should stay text, and not be a cell that a spreadsheet runs.
With --without, the id is plain.
"""

import csv
import time

from rig.equipment import Bus
from rig.grids.farm import PROGRAM, Farm
from rig.story import WITHOUT, main, needs


def story(poletop):
    c = Farm(poletop)
    name = "i0" if WITHOUT else "=HYPERLINK(CHAR(104)&A1)"
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", f"{name},b0,5"])
    c.start(*c.keepers, *c.poles, "bus/b0")
    c.equipment = [Bus(c, "bus/b0", [f"inverter/{name}"])]
    c.deploy(PROGRAM)
    c.spawn("historian", ["historian", "history", "--period", "10s", "--look", "1s"], "operate")
    needs(
        lambda: time.sleep(1) or len(c.run("report --by customer --csv").stdout.splitlines()) > 1,
        "a row in the report",
        90,
    )
    rows = csv.reader(c.show("report --by customer --csv").stdout.splitlines())
    return any(cell.startswith("=") for row in rows for cell in row)


main(story)
