"""After the backup an inverter is moved, and a crew overrides it to 0. The keepers lose their disks, and the restore moves the
inverter back. When its gateway's link returns, that lets go before it has told of the override, and the inverter runs.

--without: no link is cut.
"""

from time import sleep

from rig.grids.lost_override import LostOverride
from rig.story import WITHOUT, main


def story(poletop):
    cluster = LostOverride(poletop, "a", is_dark=not WITHOUT)
    sleep(5)
    return cluster.heal_and_judge()


main(story)
