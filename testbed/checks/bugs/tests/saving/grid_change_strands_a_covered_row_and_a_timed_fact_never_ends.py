"""A grid model that lacks an id which a covered row names is saved. The timed row over it can then neither end nor be
deleted.

With --without, no timed row covers it, and the change of the grid is refused as promised.
"""

from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main

PROGRAM = (
    RATED
    + """fact fed_by(bus; feeder) at bus.
limit(I, 2) if inverter(I, B, _), fed_by(B, "f1").
"""
)


def story(poletop):
    tables = small_grid()
    tables["feeder"].append("f3,p1")
    c = Town(poletop, PROGRAM, tables).up()
    c.show("put fed_by bus=b1 feeder=f3")
    if not WITHOUT:
        c.show("put fed_by bus=b1 feeder=f1 --for 8s")
    if c.show("grid delete feeder id=f3").returncode:
        return False
    sleep(20)
    c.show("facts")
    c.show("delete fed_by bus=b1")
    print("i1, 12 s after the timed row's end:", c.value("i1"))
    return True


main(story)
