"""Timed rows end while the cluster has gone back a release, and no operator saves anything. After the next upgrade the
gateway refuses today's plan, whose revision is lower than its own, and its devices stay in fail-safe.

The earlier release is ca7f9eb1. `--without` gives the rows hours, so that none ends.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, needs, now, until

PROGRAM = capped(failsafe_kw=1)
DEVICES = [f"inverter/i{n}" for n in range(4)]


def story(poletop):
    before = earlier_build()
    cluster = Cluster(before)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", *(f"i{n},a" for n in range(4))])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = Equipment(cluster, "bus/a", DEVICES, lambda: {(device, "power"): {"kw": 3} for device in DEVICES})
    cluster.deploy(PROGRAM)
    began = now()
    for n in (1, 2, 3):
        cluster.must(f"put cap inverter=i{n} kw=5 --for {20 + 3 * n}{'h' if WITHOUT else 's'}")

    def restart_all(build):
        cluster.stop(*nodes)
        cluster.poletop, since = build, now()
        cluster.start(*nodes)
        return lambda: equipment.computed("inverter/i0") == 100 and equipment.of("inverter/i0")[-1]["at"] > since

    needs(restart_all(poletop), "control after the upgrade", 15)
    needs(restart_all(before), "control after going back")
    time.sleep(max(0, began + 34 - now()))
    print(f"under the earlier release:\n{cluster.must('history')}")
    if not until(restart_all(poletop), 40):
        print(
            f"after the second upgrade:\n{cluster.must('history')}{cluster.must('status')}{cluster.run('why i0').said}"
        )
        yield "40 s after the upgrade, with every node up, all four inverters are still in fail-safe"


main(story)
