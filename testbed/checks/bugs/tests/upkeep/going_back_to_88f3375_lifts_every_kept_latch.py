"""Going back to the release of 88f3375 loses every `kept` state, though docs/stored.md says that such builds keep them.

The earlier release is 88f3375. `--without` restarts the earlier build, with no upgrade in between.
"""


from rig.cluster import Cluster
from rig.grids.lone_inverter import trip_the_latch
from rig.story import WITHOUT, earlier_build, main, needs, now, until


def story(poletop):
    before = earlier_build()
    cluster = Cluster(before)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = trip_the_latch(cluster)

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
