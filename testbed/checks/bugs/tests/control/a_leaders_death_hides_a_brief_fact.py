"""A fact that trips a latch is put and deleted just after another save. The leader dies once all three are saved. The latch never trips.

--without: the leader lives.
"""

from time import sleep

from rig.grids.latches import pressed
from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, now

PROGRAM = pressed("""next trip(I, 1) if press(I).
next trip(I, 1) if inverter(I, _), top(V), V > 1.1.""")


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES, inverters=6)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    for n in (0, 2):
        sleep(4)
        leader, since = cluster.leader(), now()
        cluster.must(f"put cap inverter=i{n} kw=9")
        cluster.must(f"put press inverter=i{n}")
        cluster.must(f"delete press inverter=i{n}")
        if not WITHOUT:
            cluster.kill(leader)
        sleep(8)
        if cluster.record.computed(cluster.inverters[n]) != 0:
            yield f"i{n} was written {cluster.writes(cluster.inverters[n], since)}"
        if not WITHOUT:
            cluster.start(leader)


main(story)
