"""While an area is dark, a crew's `--at-most 0` is saved, and later some with `--at-least 5`. As it returns, those arrive
first, and the inverter has 5 kW until the crew's has come.

--without: the later ones are given once the area is back.
"""

import time

from rig.api import Api, override
from rig.grids.tagged import AREA, BUS, under_control
from rig.links import heal
from rig.story import WITHOUT, main, needs, now


def story(poletop):
    cluster, _ = under_control(poletop)
    record, api = cluster.record, Api("operate")
    cluster.isolate([*AREA, BUS])
    needs(lambda: record.held(BUS) == 0, "the fail-safe")
    dark = now()
    api.must(override("crew", 0, [BUS]))
    if WITHOUT:
        heal()
        needs(lambda: record.computed(BUS) == 0, "the crew's bound in force")
    for n in range(40):
        api.must(override(f"floor-{n}", 5, [BUS], "at_least"))
    heal()
    needs(lambda: record.computed(BUS) == 0, "the crew's bound in force")
    time.sleep(2)
    return [f"it was written {it['value']} kW" for it in record.of(BUS) if it["at"] > dark and it["value"] > 0]


main(story)
