"""Each keeper has 512 MB, and is told so. One inverter's schedule is within every limit, and is saved. A viewer then
lists it.

`--without` saves one day's rows in place of eleven.
"""

import resource
import time

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, main

PROGRAM = capped(failsafe_kw=1)
MEMORY_MB = 512


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    for config in (cluster.folder(it) / "node.toml" for it in cluster.keepers):
        config.write_text(f"memory_mb = {MEMORY_MB}\n" + config.read_text())
    cluster.start(*cluster.controllers)
    for keeper in cluster.keepers:  # as in limits/an_oversized_schedule_crashes_the_keepers.py
        resource.prlimit(cluster.processes[keeper].pid, resource.RLIMIT_DATA, ((MEMORY_MB + 256) << 20,) * 2)
    cluster.deploy(PROGRAM + "schedule envelope(inverter; kw: 0..1000) at inverter.\n")
    first, clock = (
        int(time.time()) // 86400 * 86400 + 86400,
        [time.strftime("T%H:%M:%SZ", time.gmtime(it)) for it in range(86400)],
    )
    with open("e.csv", "w") as file:
        file.write("inverter,from,kw\n")
        for day in range(1 if WITHOUT else 11):
            start = time.strftime("i1,%Y-%m-%d", time.gmtime(first + 86400 * day))
            file.write(start + f",4\n{start}".join(clock) + ",4\n")
    print(cluster.must("schedule envelope --from e.csv --each 1s --timeout 60s", "operate").strip())
    done = cluster.run("schedule envelope --of i1 --timeout 40s", "view")
    print(f"exit {done.returncode}: {done.said[:300]}")
    dead = {it: cluster.processes[it].returncode for it in cluster.keepers if cluster.processes[it].poll() is not None}
    for keeper in dead:
        print(keeper, [it for it in cluster.log(keeper).splitlines() if "allocation" in it or "listing" in it][:3])
    print(cluster.run("put cap inverter=i1 kw=0 --timeout 10s", "operate").said)
    if dead:
        yield f"a viewer's listing of a saved schedule aborted keepers: {dead}"


main(story)
