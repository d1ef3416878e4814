"""A rule tests apparent power. When kW and kvar are both exactly 0, the bands let them go anywhere unseen.

With `--without` the flow rests at 1 kW.
"""

from rig.grids.metered import late_cuts
from rig.story import WITHOUT, main

RULES = 'limit(B, 0) if bus(B, _), flow("b0", P, Q), sqrt(P * P + Q * Q) > 50.'


def story(poletop):
    return late_cuts(poletop, RULES, 0 if not WITHOUT else 1)


main(story)
