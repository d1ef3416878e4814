"""A model 123 inverter refuses any limit under 5%. The rules hold it at 2 of its 5 kW. Under the stop its fail-safe is 0 too, so
its gateway writes it nothing that it takes, its timer ends, and it goes to full power until the stop is lifted.
With --without it takes a limit of 0.
"""

from rig.grids.floored import is_raised_by_the_stop
from rig.story import WITHOUT, main

main(lambda poletop: is_raised_by_the_stop(poletop, failsafe_kw=1.5, exception=None if WITHOUT else 3))
