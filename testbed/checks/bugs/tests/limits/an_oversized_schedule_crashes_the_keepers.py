"""Each keeper has 512 MB, and is told so by `memory_mb`. An operator saves a schedule with 10 million rows for one
inverter. That is 10 MB, within the limit for a save, but over the 1 MB of one gateway. It should be refused, with
the reason. With --without, it has 1.2 million rows, which is over that limit too.
"""

import os
import resource
import time

from rig.grids.farm import PROGRAM, Farm
from rig.story import WITHOUT, main

RULES = PROGRAM + "schedule envelope(inverter; kw: 0..1000) at inverter.\n"
MEMORY_MB = 512


def story(poletop):
    c = Farm(poletop)
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", "i0,b0,5"])
    for config in (c.folder(it) / "node.toml" for it in c.keepers):
        config.write_text(f"memory_mb = {MEMORY_MB}\n" + config.read_text())
    c.start(*c.keepers, *c.poles)
    for keeper in c.keepers:
        resource.prlimit(c.processes[keeper].pid, resource.RLIMIT_DATA, ((MEMORY_MB + 256) << 20,) * 2)
    c.deploy(RULES)
    first, clock = (
        int(time.time()) // 86400 * 86400,
        [time.strftime("T%H:%M:%SZ", time.gmtime(it)) for it in range(86400)],
    )
    with open("e.csv", "w") as file:
        file.write("inverter,from,kw\n")
        for day in range(14 if WITHOUT else 116):
            start = time.strftime("i0,%Y-%m-%d", time.gmtime(first + 86400 * day))
            file.write(start + f",4\n{start}".join(clock) + ",4\n")
    done = c.show("schedule envelope --from e.csv --each 1s --timeout 20s", "operate")
    os.remove("e.csv")
    time.sleep(1)
    print("keepers that have died, with their signals:", c.dead())
    for keeper in c.dead():
        print(keeper, c.log(keeper).splitlines()[-2:])
    c.show("put cap inverter=i0 kw=2 --timeout 10s", "operate")
    return bool(c.dead()) or done.returncode != 1


main(story)
