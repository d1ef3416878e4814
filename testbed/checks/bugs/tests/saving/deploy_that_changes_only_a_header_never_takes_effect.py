"""A grid model that differs only in a file's header is saved, and the inverters go on under the old one.

inverter.csv had two columns' names the wrong way round, and the operator corrects the header. With --without, the
same correction is made by swapping the cells.
"""

import shutil
from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, Void, main, until, write


def story(poletop):
    tables = small_grid()
    names = [line.rsplit(",", 1)[0] for line in tables["inverter"][1:]]
    tables["inverter"] = ["id,bus,rated_kw,panels_kw", *(f"{it},5,3" for it in names)]
    c = Town(poletop, RATED, tables).up()
    shutil.copytree("cluster/grid", "mended")
    if WITHOUT:
        write("mended/inverter.csv", "id,bus,rated_kw,panels_kw", *(f"{it},3,5" for it in names))
    else:
        write("mended/inverter.csv", "id,bus,panels_kw,rated_kw", *(f"{it},5,3" for it in names))
    if c.show("deploy first.rules --grid mended --yes").returncode:
        raise Void("the deploy was not saved")
    took_effect = until(lambda: set(c.values().values()) == {3}, 20)
    print("limits, which the saved model puts at 3:", c.values())
    if took_effect:
        return False
    for line in ("status", "why i1", "grid put inverter id=i1 rated_kw=2"):
        c.show(line)
    leader = c.leader()
    c.stop(leader)
    sleep(10)
    print(f"10 s after the leader {leader} was stopped:", c.values())
    c.start(leader)
    sleep(5)
    c.kill(*c.keepers)
    c.start(*c.keepers)
    until(lambda: c.value("i2") == 3, 20)
    print("after all the keepers were restarted:", c.values())
    c.show("history")
    return True


main(story)
