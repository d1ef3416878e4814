"""An inverter that nothing can write, at full power, is reported as being in fail-safe."""

import os
import time

from rig.grids.coop import Unit, bench
from rig.story import main, stamp


def story(poletop):
    c, _ = bench(poletop)
    c.historian("--period 10s --look 2s")
    new = Unit()
    c.checked(
        [
            "grid",
            "put",
            "inverter",
            "id=i4",
            "bus=b1",
            "rated_kw=8",
            f"modbus={new.address}",
            "modbus_map=" + os.path.abspath("inverter.toml"),
        ]
    )
    time.sleep(15)
    at = stamp(time.time())
    time.sleep(18)
    alarms, why = c.checked("alarms"), c.show(["why", "i4", "--at", at])
    c.show("status")
    print(f"i4's own register holds {new.kw} kW. Its fail-safe is 2 kW.")
    if new.kw == 8 and ("i4 is in fail-safe" in alarms.said or "i4 was in fail-safe" in why.said):
        return "i4 is at full power, and is said to be in fail-safe"


main(story)
