"""`deploy --grid` brings back a row that `grid delete` removed, without asking, if the folder's file has gained a
column.

With --without, it has not.
"""

import shutil
from pathlib import Path
from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, write


def story(poletop):
    c = Town(poletop, RATED, small_grid(each=8)).up()
    shutil.copytree("cluster/grid", "mine")
    c.show("grid delete inverter id=i5")
    needs(lambda: c.source("i5") != "rule", "the delete")
    if not WITHOUT:
        header, *rows = Path("mine/inverter.csv").read_text().split()
        write("mine/inverter.csv", header + ",owner", *(row + ",member" for row in rows))
    done = c.show("deploy --grid mine")
    sleep(5)
    print("i5:", c.value("i5"), c.source("i5"))
    return done.returncode == 0 and c.source("i5") == "rule"


main(story)
