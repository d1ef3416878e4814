"""One gateway has 30,000 inverters (the stated limit is about 45,000), with ids of 76 characters. The deploy is saved
with no warning. Each inverter should be given 5, or the deploy be refused. With --without, the ids have 36
characters.
"""

import collections
import re
import time

from rig.equipment import Bus
from rig.grids.farm import PROGRAM, Farm
from rig.story import WITHOUT, main, time_until, write

STEM = "lakeshore-distribution-co-op:residential-solar-programme:aggregator-a:"


def story(poletop):
    c = Farm(poletop)
    ids = [f"{STEM[:30] if WITHOUT else STEM}{n:06}" for n in range(30000)]
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", *(f"{it},b0,5" for it in ids)])
    for config in (c.folder(it) / "node.toml" for it in c.keepers + c.poles):
        config.write_text('counters = "counters.json"\n' + config.read_text())
    c.start(*c.keepers, *c.poles, "bus/b0")
    equipment = Bus(c, "bus/b0", [f"inverter/{it}" for it in ids])
    write("p.rules", PROGRAM)
    if c.show("deploy p.rules --grid cluster/grid --yes").returncode == 1:
        return False
    took = time_until(lambda: time.sleep(1) or all(map(equipment.of, equipment.devices)), 90)
    print(
        "values written, with how many inverters have each:",
        dict(collections.Counter(equipment.held(it) for it in equipment.devices)),
    )
    if took is None:
        c.show("stop", most=90)
        print("after the stop:", dict(collections.Counter(equipment.held(it) for it in equipment.devices)))
        print("the gateway has had a permit:", "has permit" in c.log("bus/b0"))
        print(
            "messages too long to send:",
            {
                it: re.findall(r'"oversized": ?(\d+)', (c.folder(it) / "counters.json").read_text())
                for it in c.keepers + c.poles
            },
        )
    return took is None


main(story)
