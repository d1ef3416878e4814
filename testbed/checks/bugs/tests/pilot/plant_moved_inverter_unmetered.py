"""Under `poletop plant`, an inverter that is moved to another bus is no longer metered, so the report loses its energy."""

import time

from rig.grids.coop import plant
from rig.story import Void, main, stamp


def story(poletop):
    c = plant(poletop, 3)
    c.historian("--period 10s --look 2s")
    time.sleep(5)
    c.checked("grid put inverter id=pv1 bus=b2")
    time.sleep(25)
    at = stamp(time.time())
    time.sleep(22)
    c.show("watch limit --once")
    c.show("report --by customer")
    moved, other = c.checked(["why", "pv1", "--at", at]).said, c.checked(["why", "pv2", "--at", at]).said
    if "It produced" not in other:
        raise Void("nothing was metered")
    if "It produced" not in moved:
        return "pv1 is controlled and produces 8 kW, and none of that is recorded"


main(story)
