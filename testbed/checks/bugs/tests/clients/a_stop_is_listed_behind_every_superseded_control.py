"""An IEEE 2030.5 client follows twelve changes of its limit within one lease, and then the stop is given. The stop's
control is listed after all those that were superseded, which the client has already been told of. So a client that reads
only the first page, or a subscriber with a small limit, is shown no control that is in force.

With --without the limit changes once.
"""

from rig.grids.rooftops import Rooftops
from rig.story import WITHOUT, main, needs, size

RULES = """fact order(home; kw: number) at home.
export_limit(H, Kw) if order(H, Kw).
"""
ACTIVE, PAGE = "1", 10


def story(poletop):
    grid = Rooftops(poletop, RULES)
    for kw in range(2, 3 if WITHOUT else 14):
        grid.must(f"put order home=h0 kw={kw}")
        needs(lambda kw=kw: (ACTIVE, f"{kw}000") in grid.controls(), f"a control of {kw} kW", gap=0.2)
    grid.run("stop")
    needs(lambda: (ACTIVE, "0") in grid.controls(), "the stop's control", gap=0.2)
    before = grid.controls().index((ACTIVE, "0"))
    if before >= PAGE:
        size(before)
        yield f"{before} superseded controls are listed before the stop's"


main(story)
