"""A line is derated with `grid put`, and a program is then deployed that does not read lines. A folder from before the put
undoes it, and nothing is asked. With --without, the other program declares the table.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, until, write

TABLE = "table line(to_bus: bus; from_bus: bus, kw: number) at to_bus.\n"
PROGRAM = RATED + TABLE + "limit(I, Kw) if inverter(I, B, _), line(B, _, Kw).\n"


def story(poletop):
    c = Town(poletop, PROGRAM, small_grid() | {"line": ["from_bus,to_bus,kw", "b1,b3,4"]}).up()
    c.must("grid put line to_bus=b3 kw=2")
    needs(lambda: c.value("i6") == 2, "the put")
    write("other.rules", RATED + TABLE * WITHOUT)
    c.must("deploy other.rules --yes")
    needs(lambda: c.value("i6") == 5, "the other program")
    c.show("deploy --grid cluster/grid")
    c.must("deploy first.rules --yes")
    needs(lambda: c.value("i6") < 5, "the first program")
    return until(lambda: c.value("i6") == 4, 2) and "nothing was asked, and i6 has 4 kW in place of the 2 that were put"


main(story)
