"""While a gateway is cut off, `--at-most 2 --at-least 0.5` is saved, and its neighbour obeys. The keepers die, and the area's
controllers restart. They get the override back from the neighbour, but pass it to nobody, since it has a lower bound. So the
gateway returns to the rules' 8 kW, and keeps that.

With --leader the keepers are only cut off, and return with the gateway. In about one turn of six it then has 8 kW for a moment.
--without: the override has only its upper bound.
"""

from rig.grids.missed_override import returns_without_it
from rig.story import WITHOUT, main

main(lambda poletop: returns_without_it(poletop, "--at-most 2" if WITHOUT else "--at-most 2 --at-least 0.5", 2))
