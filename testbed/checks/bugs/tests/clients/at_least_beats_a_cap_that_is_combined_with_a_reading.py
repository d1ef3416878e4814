"""A crew's cap of 0 is in one expression with a reading, as in `min(Cap, ...)`. An `--at-least` then starts that inverter with no
question. With --without the cap has a rule of its own.
"""

from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, main, needs, until

CAP = "fact cap(inverter; kw: number) at inverter.\n"
ALONE = "limit(I, Cap) if cap(I, Cap).\n"
COMBINED = "limit(I, min(Cap, 400 * (1.06 - V))) if cap(I, Cap), inverter(I, B, _), voltage(B, V).\n"


def story(poletop):
    c, units = bench(poletop, rules=RULES + CAP + (ALONE if WITHOUT else COMBINED))
    c.must("put cap inverter=i1 kw=0")
    needs(lambda: units["i1"].kw == 0, "the cap")
    c.show("override support limit --at-least 4 --on feeder/f1 --reason peak")
    return until(lambda: units["i1"].kw > 0, 3) and "the capped i1 runs, and nothing was asked"


main(story)
