"""Two inverters on one bus each have `voltage_for` that bus, which `--check` accepts. One reads 1.08 pu and the other
1.02, both steadily. The bus's reading is whichever was polled last, so the cut comes and goes, or never comes. With
--without only the first has `voltage_for`. A refusal of the file counts as a fix.
"""

import itertools
from time import sleep

from rig.grids.street import STREET, shared_bus
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
limit(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.05.
"""
)


def story(poletop):
    c = shared_bus(poletop)
    high, low = Inverter(701, 1.08), Inverter(701, 1.02)
    low.delay = 0.01
    c.wire("bus/b1", high.entry("i1", "b1"), low.entry("i2", None if WITHOUT else "b1"))
    if c.run(f"gateway {c.config('bus/b1')} --check").returncode == 1:
        return []
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit")["i1"][1] == "rule", "control", gap=0.3)
    sleep(3)
    seen = []
    for _ in range(400):
        seen.append(high.limit_kw())
        sleep(0.05)
    full, moves = seen.count(5), sum(a != b for a, b in itertools.pairwise(seen))
    return (
        [f"at a steady 1.08 pu the inverter had full power {full / 4:.0f}% of 20 s, and its limit moved {moves} times"]
        if full
        else []
    )


main(story)
