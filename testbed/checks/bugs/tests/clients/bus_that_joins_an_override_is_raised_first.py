"""A crew's `--at-most 0` is on feeder f1, and the rules hold feeder f2 at 0. A change of the grid model moves a bus from f2 to f1.
Its new plan outruns the override's new piece, so its inverter is written full power. With --without the override is on that
bus too.
"""

from time import sleep

from rig.grids.street import STREET
from rig.grids.town import Town, brief, small_grid
from rig.story import WITHOUT, main, needs, now

PROGRAM = (
    STREET
    + """table customer(id; inverter) at inverter.
fact low(feeder) at feeder.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
limit(I, 0) if inverter(I, B, _), bus(B, F, _), low(F).
"""
)
# Reading a larger grid model takes the keepers longer.
CUSTOMERS = ["id,inverter", *(f"c{n},i1" for n in range(20_000))]


def story(poletop):
    c, wrong = Town(poletop, PROGRAM, small_grid() | {"customer": CUSTOMERS}).up(), 0
    c.must("put low feeder=f2")
    for _ in range(6):
        needs(lambda: c.record.computed("inverter/i3") == 0, "the rules' 0")
        c.must(f"override crew limit --at-most 0 --reason work --on feeder/f1 {'bus/b2' * WITHOUT}")
        began = now()
        c.must("grid put bus id=b2 feeder=f1")
        sleep(3)
        print("writes after the move:", brief(c.since(began, "i3"), began))
        wrong += any(it["value"] for it in c.since(began, "i3"))
        c.must("grid put bus id=b2 feeder=f2")
        c.must("lift crew")
    return wrong and f"an inverter on the crew's feeder was raised from 0 to 5 kW after {wrong} of 6 moves"


main(story)
