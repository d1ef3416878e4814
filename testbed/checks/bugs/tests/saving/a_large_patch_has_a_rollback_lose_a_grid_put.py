"""An inverter is derated with `grid put`, and a `grid patch` then adds 250 others. The rollback of an earlier deploy of the grid
gives it its old rating, and asks nothing. With --without, the patch adds 100.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    tables = small_grid(each=20)
    c = Town(poletop, RATED, tables).up()
    c.init(feeder=[*tables["feeder"], "f9,p1"])
    c.must("deploy --grid cluster/grid --yes")
    c.must("grid put inverter id=i2 rated_kw=2")
    write("added/inverter.csv", "id,bus,rated_kw", *(f"new{n},b3,5" for n in range(100 if WITHOUT else 250)))
    c.must("grid patch --put added --yes")
    needs(lambda: c.value("i2") == 2 and c.source("i2") == "rule", "the put")
    needs(lambda: c.show("rollback").returncode == 0, "a rollback that asks nothing", 10, 1)
    return until(lambda: c.value("i2") == 5, 4) and "nothing was asked, and i2 has 5 kW in place of the 2 that were put"


main(story)
