"""`delete` of a grid model's row takes its mirror image out of the plan instead, if the file orders its columns
otherwise than the program.

With --without, the file has the program's order.
"""

from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, Void, main

PROGRAM = (
    RATED
    + """fact yields(giver: bus, taker: bus) at giver.
limit(I, 1) if inverter(I, B, _), yields(B, _).
"""
)


def story(poletop):
    tables = small_grid()
    tables["yields"] = ["giver,taker" if WITHOUT else "taker,giver", "b1,b2", "b2,b1"]
    c = Town(poletop, PROGRAM, tables).up()
    print("before:", c.values())
    if c.show("delete yields giver=b1 taker=b2").returncode:
        raise Void("the delete was not saved")
    c.show("facts")
    sleep(8)
    print("after, when b1's i1 and i2 should be at 5, and b2's i3 and i4 at 1:", c.values())
    return (c.value("i1"), c.value("i3")) != (5, 1)


main(story)
