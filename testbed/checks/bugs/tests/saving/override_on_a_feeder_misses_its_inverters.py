"""An override on a feeder covers none of its inverters if bus.csv spells the column `Feeder` and the program does not
declare it.

With --without, the header is in small letters.
"""

from time import sleep

from rig.grids.town import RATED, Town, small_grid
from rig.story import WITHOUT, main, needs, write

LOCAL = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""


def story(poletop):
    tables = small_grid(buses=4)  # b1 and b3 are on f1, with i1, i2, i5 and i6.
    if not WITHOUT:
        tables["bus"][0] = "ID,Feeder,Controller"
    c = Town(poletop, RATED, tables).up()
    print("1. An override that was saved under a program which declares the column")
    c.show("override wo-1 limit --at-most 0 --on feeder/f1 --reason crew")
    write("local.rules", LOCAL)
    c.must("deploy local.rules --yes")
    c.show("grid put bus id=b2 feeder=f1")
    sleep(7)
    c.show("overrides wo-1")
    print("b2, with i3 and i4, has joined f1:", c.values())
    missed_joiners = c.value("i3") != 0
    c.must("lift wo-1")
    needs(lambda: set(c.values().values()) == {5}, "the lift")
    print("2. A new one, under the program that does not")
    done = c.show("override wo-2 limit --at-most 0 --on feeder/f1 inverter/i8 --reason crew")
    sleep(6)
    print("f1 has i1 to i6:", c.values())
    return missed_joiners or done.returncode in (0, 4) and c.value("i1") != 0


main(story)
