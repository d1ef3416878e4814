"""A rating is put, and a later deploy lowers it, with consent. A deploy of an old folder raises it again by mistake. The
rollback of that is saved and leaves the mistake in force, since it takes the cell for the put. With --without, the put had
another value.
"""

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    tables = small_grid(each=8)
    c = Town(poletop, RATED, tables).up()
    c.must(f"grid put inverter id=i2 rated_kw={7 if WITHOUT else 8}")
    for kw in 2, 8:
        write("cluster/grid/inverter.csv", *(it.replace("i2,b1,5", f"i2,b1,{kw}") for it in tables["inverter"]))
        c.must("deploy first.rules --grid cluster/grid --yes")
        needs(lambda kw=kw: c.value("i2") == kw, "the deploy")
    if c.show("rollback").returncode == 0 and not until(lambda: c.value("i2") == 2, 8):
        return f"the rollback to 2 kW was saved, and i2 has {c.value('i2')}"


main(story)
