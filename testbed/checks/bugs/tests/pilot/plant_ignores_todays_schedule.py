"""The gateways of `poletop plant` live on 2027-01-05, so a schedule for now does nothing."""

import time

from rig.grids.coop import plant
from rig.story import main, stamp, write


def story(poletop):
    c = plant(poletop, 3)
    write("day.csv", f"inverter,from,until,kw\npv1,{stamp(time.time() - 600)},{stamp(time.time() + 3600)},3\n")
    c.checked("schedule envelope --from day.csv")
    time.sleep(6)
    c.show("watch limit --once")
    if "pv1" not in c.checked("watch envelope --once").said:
        return "the gateway has the row for this hour, and does not follow it"


main(story)
