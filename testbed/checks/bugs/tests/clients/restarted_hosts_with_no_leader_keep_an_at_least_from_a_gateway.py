"""While a gateway is cut off, `--at-least 9` is saved, and its neighbour obeys. The keepers die, and the area's controllers restart.
No keeper vouches for the override, so they pass it to nobody. The gateway returns to the rules' 8 kW, and keeps that.

--without: the area's controllers run on.
"""

from rig.grids.missed_override import returns_without_it
from rig.story import WITHOUT, main

main(lambda poletop: returns_without_it(poletop, "--at-least 9", 9, hosts_restart=not WITHOUT))
