"""500 overrides are in force, each on 150 named inverters. An administrator revokes a pole that has no work, and a
second later an operator gives the stop. It should be in force within 5 s. Its place in the queue depends on a hash,
so up to five are tried. With --without, nothing is revoked.
"""

import time

from rig.api import Api, override
from rig.grids.farm import Farm
from rig.story import WITHOUT, background, main, needs, time_until

COUNT, EACH = 500, 150


def story(poletop):
    c = Farm(poletop, poles=7)
    c.simple(buses=6, each=25, flags="--operator ann=operate")
    devices, api = [device for it in c.equipment for device in it.devices], Api("ann")
    for n in range(COUNT):
        api.must(override(f"wo-{n}", 4, on=devices[:EACH]))
    api.must(override("last", 3, on=devices))
    needs(lambda: c.all_hold(3), "every inverter at 3", 60)
    time.sleep(25)
    print(len(c.ask("overrides")["overrides"]), "overrides are in force")
    for pole in c.poles[2:]:
        if not WITHOUT:
            c.must(f"revoke {pole}")
        time.sleep(1)
        stopping = background(c.show, "stop", "operate", 90)
        took = time_until(lambda: c.all_hold(0), 40) or 40
        stopping.join()
        print(f"every inverter was at 0 after {took:.1f} s")
        if took > 7:
            return True
        c.must("lift stop", "operate")
        needs(lambda: c.all_hold(3), "the lift", 40)
    return False


main(story)
