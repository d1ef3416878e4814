"""An inverter is derated with `grid put`. Every keeper is lost, a stopgap is deployed, and the backup is restored. A folder from
before the put then undoes it, and nothing is asked. With --without, there is no stopgap.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c = Town(poletop, RATED, small_grid(each=8)).up()
    c.must("grid put inverter id=i2 rated_kw=2")
    c.must("backup night.backup")
    c.lose_every_keeper()
    if not WITHOUT:
        c.deploy(RATED)
    restored = c.ask("restore night.backup --yes")["revision"]
    needs(lambda: c.value("i2") == 2 and c.last("i2")["revision"] >= restored, "the backup's grid")
    needs(lambda: c.run("watch limit --once").said.count(" rule") == len(c.inverters), "control")
    c.show("deploy --grid cluster/grid")
    return until(lambda: c.value("i2") == 5, 4) and "nothing was asked, and i2 has 5 kW in place of the 2 that were put"


main(story)
