"""Two power cuts in a row end a crew's tag and an override that had hours to run, and both inverters go to full power.

The keepers' boards have no battery for their calendars. After the first cut no time service is in reach, so they run in 1970.
After the second one is, and sets their calendars before poletop starts. They take those decades for time that they were off.

Right: a calendar that had never been set counts no time, as at a gateway. The tag and the override last their 8 h, or longer.
`--without`: their calendars are right after the first cut too.
"""

import time

from rig.clocks import calendar_ahead
from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs, until

INVERTERS = ("inverter/i1", "inverter/i2")


def story(poletop: str) -> list[str]:
    cluster, equipment = one_bus(poletop, capped(failsafe_kw=0), "i1", "i2")
    needs(lambda: equipment.computed(INVERTERS[0]) == 100, "control")
    cluster.must("put cap inverter=i1 kw=0 --for 8h")
    cluster.must("override crew limit --at-most 0 --on inverter/i2 --for 8h --reason work")
    for ahead_s in (0 if WITHOUT else 60 - time.time(), 0):
        needs(lambda: all(equipment.computed(it) == 0 for it in INVERTERS), "both held at 0")
        cluster.kill(*cluster.keepers)
        cluster.wrappers = dict.fromkeys(cluster.keepers, calendar_ahead(ahead_s))
        cluster.start(*cluster.keepers)
        cluster.await_leader()
        time.sleep(2)
        cluster.show("facts")
    until(lambda: all(equipment.computed(it) == 100 for it in INVERTERS), 5)
    cluster.show("history")
    return [f"{it} has 100 kW, 8 h early" for it in INVERTERS if equipment.computed(it) == 100]


main(story)
