"""A meter with `fresh 200 s` last reported 8 s ago. `watch` gives that age, but `why` says that the setpoint rests on a reading of some 100 ms."""

import re
from time import sleep

from rig.equipment import Equipment
from rig.grids.shared import Shared, program
from rig.story import main, needs, size

RULES = """input meter(bus; kw: number) at bus fresh 200 s.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, K) if inverter(I, _, _), meter("b0", K).
"""


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("main", program("", RULES))
    cluster.sites[0].is_on = False
    sleep(3)
    Equipment(cluster, "bus/b0", ["bus/b0", "inverter/i0"], lambda: {("bus/b0", "meter"): {"kw": 7}}, period=100)
    cluster.await_limits(7, 7, 7)
    sleep(8)
    why = cluster.show("why i1").said
    line = needs(lambda: re.search(r"meter of b0 +kw = 7 +([\d.]+) (m?s)", why), "the reading in `why`", 0)
    short_by = 8 - float(line[1]) / (1000 if line[2] == "ms" else 1)
    size(short_by)
    return short_by > 1 and f"of a reading that is 8 s old, it says: {line[0]}"


main(story)
