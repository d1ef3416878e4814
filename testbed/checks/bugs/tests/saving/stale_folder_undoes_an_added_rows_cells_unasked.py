"""An inverter is replaced by a smaller one, with `grid delete` and `grid put`. A deploy of the folder from before gives it
its old rating, and asks nothing. With --without, one `grid put` changes the rating.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c = Town(poletop, RATED, small_grid(each=8)).up()
    if not WITHOUT:
        c.must("grid delete inverter id=i2")
    c.must("grid put inverter id=i2 bus=b1 rated_kw=2")
    needs(lambda: c.value("i2") == 2, "the put")
    c.show("deploy first.rules --grid cluster/grid")
    return until(lambda: c.value("i2") == 5, 4) and "nothing was asked, and i2 has 5 kW in place of the 2 that were put"


main(story)
