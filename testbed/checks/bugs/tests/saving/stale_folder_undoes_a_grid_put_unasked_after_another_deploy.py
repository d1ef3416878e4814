"""`deploy --grid` undoes a `grid put` without asking, once any other grid model has been deployed, even one that kept
the row.

With --without, there is no deploy in between.
"""

import shutil
from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs


def story(poletop):
    c = Town(poletop, RATED, small_grid(each=8)).up()
    shutil.copytree("cluster/grid", "mine")
    c.show("grid put inverter id=i1 rated_kw=3")
    if not WITHOUT:
        c.must("grid get --out current")
        with open("current/feeder.csv", "a") as file:
            file.write("f9,p1\n")
        c.show("deploy --grid current")
    needs(lambda: c.value("i1") == 3, "the put")
    with open("mine/feeder.csv", "a") as file:
        file.write("f9,p1\n")
    done = c.show("deploy --grid mine")
    sleep(5)
    print("i1:", c.value("i1"))
    return done.returncode == 0 and c.value("i1") != 3


main(story)
