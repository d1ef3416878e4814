"""A stop is given, and obeyed, while no keeper leads. It is then said to be in force only since the next leader saved
it. With --without the keepers stay up.
"""

import calendar
import re
import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs


def story(poletop):
    c = Cluster(poletop)
    c.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    c.start(*c.controllers, "bus/a")
    a = equip(c, "bus/a", ["i1"])
    c.deploy(capped(failsafe_kw=1))
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    down = [] if WITHOUT else ["s1", "s2"]
    c.kill(*down)
    c.run("stop --reason storm")
    needs(lambda: a.held("inverter/i1") == 0, "the stop")
    obeyed = time.time()
    time.sleep(8)
    c.start(*down)
    c.await_leader()
    needs(lambda: "storm" in c.must("history"), "its record", gap=0.3)
    listed = c.must("overrides")
    since = calendar.timegm(time.strptime(re.findall(r"since (.*?) UTC", listed)[0], "%Y-%m-%d %H:%M:%S"))
    return [f"{since - obeyed:.0f} s or more after it was obeyed: {listed}"] if since > obeyed + 3 else []


main(story)
