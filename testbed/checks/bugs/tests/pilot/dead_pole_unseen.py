"""A dead pole whose site is homed at the substation is shown nowhere."""

import time

from rig.grids.coop import plant
from rig.story import main


def story(poletop):
    c = plant(poletop, 66)
    c.historian("--period 10s --look 2s")
    c.kill("p2")
    time.sleep(20)
    status, troubled, alarms = c.checked("status"), c.show("sites --troubled"), c.checked("alarms")
    unseen = [
        name
        for name, r in (("status", status), ("sites --troubled", troubled), ("alarms", alarms))
        if "p2" not in r.said
    ]
    if "alarms" in unseen or len(unseen) > 1:
        return "p2 has been dead for 20 s, and is not named by: " + ", ".join(unseen)


main(story)
