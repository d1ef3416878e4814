"""Nothing fails. In an area of twelve poles, a deploy gives feeder f to a pole whose site has other hosts. Some 4.5 s earlier a fact
was put for another feeder there. Those hosts do not know where f's gateways were, and tell them that they have missed it. So they
leave the old plan before the new one can answer, and fail safe.

--without: the fact is put two seconds earlier still.
"""

from rig.grids.moving_feeder import lapses_at_moves
from rig.story import WITHOUT, main

main(lambda poletop: lapses_at_moves(poletop, poles=12, gaps=[4.2 + 0.06 * turn + 2 * WITHOUT for turn in range(6)]))
