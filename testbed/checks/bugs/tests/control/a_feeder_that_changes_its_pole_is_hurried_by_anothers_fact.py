"""Nothing fails. A deploy gives the buses of feeder f to another pole, which also has feeder g. Some 4.5 s earlier
a fact was put for g alone. The gateways of f take it for a change that they have missed, whose 5 s are nearly over. So
they leave the old plan before the new one can answer, and fail safe.

--without: the fact is put two seconds earlier still.
"""

from rig.grids.moving_feeder import lapses_at_moves
from rig.story import WITHOUT, main

main(lambda poletop: lapses_at_moves(poletop, poles=2, gaps=[4.35 + 0.05 * turn + 2 * WITHOUT for turn in range(4)]))
