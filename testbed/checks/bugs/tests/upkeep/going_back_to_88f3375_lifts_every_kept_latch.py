"""Going back to the release of 88f3375 loses every `kept` state, though docs/stored.md says that such builds keep them.

The earlier release is 88f3375. `--without` restarts the earlier build, with no upgrade in between.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, earlier_build, main, needs, now, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input fault(inverter; on: number) at inverter.
state tripped(inverter; on: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
next tripped(I, 1) if fault(I, 1).
limit(I, 100 - 100 * T) if tripped(I, T).
"""


def story(poletop):
    before = earlier_build()
    cluster = Cluster(before)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    fault = {"on": 0}
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "fault"): dict(fault)})
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    fault["on"] = 1
    needs(lambda: equipment.computed("inverter/i1") == 0, "the latch trip")
    fault["on"] = 0
    time.sleep(2)

    for step, build in [
        ("after the upgrade", before if WITHOUT else poletop),
        ("after going back", before),
        ("after upgrading again", before if WITHOUT else poletop),
    ]:
        cluster.stop(*nodes)
        cluster.poletop, since, highest = build, now(), max(it["version"] for it in equipment.writes)
        cluster.start(*nodes)
        needs(
            lambda since=since: (
                equipment.computed("inverter/i1") is not None and equipment.of("inverter/i1")[-1]["at"] > since
            ),
            f"control {step}",
        )
        until(lambda: equipment.computed("inverter/i1") == 100, 4)
        last = equipment.of("inverter/i1")[-1]
        print(f"{step}: limit {last['value']}, version {last['version']}, revision {last['revision']}")
        if last["value"]:
            yield f"{step} the tripped latch is lifted: the limit is {last['value']}"
        if last["version"] < highest:
            yield f"{step} the version falls from {highest} to {last['version']}"
    print("\n".join(line for line in cluster.log("bus/a").splitlines() if "WARN" in line))


main(story)
