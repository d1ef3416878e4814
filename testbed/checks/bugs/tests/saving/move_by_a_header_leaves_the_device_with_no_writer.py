"""A deploy that moves an inverter by renaming two columns is not seen as a move, so its new gateway never gets a
permit.

With --without, the same move is made by changing the cells.
"""

import shutil

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, now, until, write


def story(poletop):
    tables = small_grid()
    rows = [
        (*line.split(","), "b2" if line.startswith("i1,") else line.split(",")[1]) for line in tables["inverter"][1:]
    ]
    tables["inverter"] = ["id,bus,rated_kw,planned_bus", *map(",".join, rows)]
    c = Town(poletop, RATED, tables).up()
    shutil.copytree("cluster/grid", "next")
    if WITHOUT:
        write("next/inverter.csv", "id,bus,rated_kw,old_bus", *(f"{i},{new},{kw},{old}" for i, old, kw, new in rows))
    else:
        write("next/inverter.csv", "id,old_bus,rated_kw,bus", *map(",".join, rows))
    write("second.rules", RATED + "// The next edition.")
    began = now()
    c.must("deploy second.rules --grid next --yes")
    moved = until(lambda: (c.last("i1")["gateway"], c.source("i1")) == ("bus/b2", "rule"), 30)
    print("writes to i1 since the deploy:", [(it["gateway"], it["value"], it["source"]) for it in c.since(began, "i1")])
    c.show("why i1")
    return not moved


main(story)
