"""A program declares an input that no rule reads yet, and an IEEE 2030.5 client reports it. If the client's gateway had
200 devices, `watch` showed no row, though the reading was seconds old and was declared fresh for half an hour.

With --without the gateway has one device.
"""

from time import sleep

from rig.grids.rooftops import Rooftops
from rig.story import WITHOUT, main, needs, until

RULES = """input charge(home; soc: number) at home optional fresh 30 min.
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    grid = Rooftops(poletop, RULES, homes=1 if WITHOUT else 200)
    needs(grid.controls, "a control", gap=0.2)
    grid.report_a_charge()
    sleep(3)
    if not until(lambda: "0.55" in grid.run("watch charge --once").said, 30, 0.5):
        yield "the reading is not shown"


main(story)
