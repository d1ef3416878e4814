"""Under the earlier release an inverter is derated with `grid put`. After the upgrade another `grid put` moves it. The rollback
of an earlier deploy of the grid then gives it its old rating, and asks nothing. The earlier release is a79917ef.

With --without, the second put moves another inverter.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, earlier_build, main, needs, until


def story(poletop):
    tables = small_grid(each=8)
    c = Town(earlier_build(), RATED, tables).up()
    c.init(feeder=[*tables["feeder"], "f9,p1"])
    c.must("deploy --grid cluster/grid --yes")
    c.must("grid put inverter id=i2 rated_kw=2")

    c.stop(*c.gateways)
    c.stop(*c.controllers)
    c.poletop = poletop
    c.start(*c.controllers, *c.gateways)
    c.must(f"grid put inverter id={'i3' if WITHOUT else 'i2'} bus=b2 --timeout 60s")
    needs(lambda: c.run("watch limit --once").said.count(" rule") == len(c.inverters), "control", gap=0.3)
    needs(lambda: c.value("i2") == 2 and c.show("rollback").returncode == 0, "a rollback that asks nothing", 10, 1)
    return until(lambda: c.value("i2") == 5, 4) and "nothing was asked, and i2 has 5 kW in place of the 2 that were put"


main(story)
