"""A value is passed along links that go both ways, and compared at the far end. Its reading gets an unbounded band.

With `--without` the value enters at the other end of the same links, which happens to suit the order of the steps.
"""

from rig.grids.metered import late_cuts
from rig.story import WITHOUT, main

RULES = """
seen("{start}", P) if flow("b0", P, _).
seen(B, P)         if seen(A, P), link(A, B).
limit(B, 0)        if bus(B, _), seen("{end}", P), P > 50.
"""


def story(poletop):
    return late_cuts(
        poletop, RULES.format(start="b3", end="b0") if not WITHOUT else RULES.format(start="b0", end="b3"), 1
    )


main(story)
