"""A model 123 inverter answers any limit under 5% with exception 4, and the program's fail-safe is 0. Under the stop its gateway
tries only 0, and never the 2 kW that it had. So its timer ends, and it goes to full power until the stop is lifted.
With --without it answers with exception 3.
"""

from rig.grids.floored import is_raised_by_the_stop
from rig.story import WITHOUT, main

main(lambda poletop: is_raised_by_the_stop(poletop, failsafe_kw=0, exception=3 if WITHOUT else 4))
