"""A `grid put` does not outlast the rollback of a deploy that came before it, if that deploy changed any other row of
the grid.

With --without, that deploy changes only the program.
"""

import shutil
from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, write


def story(poletop):
    c = Town(poletop, RATED, small_grid(each=8)).up()
    shutil.copytree("cluster/grid", "next")
    if not WITHOUT:
        with open("next/feeder.csv", "a") as file:
            file.write("f9,p1\n")
    write("second.rules", RATED + "// The next edition.")
    c.must("deploy second.rules --grid next")
    c.show("grid put inverter id=i2 rated_kw=2")
    needs(lambda: c.value("i2") == 2, "the put")
    if c.show("rollback").returncode:
        c.show("rollback --yes")
    sleep(5)
    print("i2:", c.value("i2"))
    return c.value("i2") != 2


main(story)
