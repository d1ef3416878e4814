"""A gateway can send but not receive, and its `optional` voltage holds the others' cut. A schedule is then saved for its inverter.
Some seconds later the hosts do without all its readings, though it is alive and heard, and the healthy inverters rise from 2 to 10 kW.

With --without no schedule is saved.
"""

from time import sleep, time

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, now, size, stamp, write

PROGRAM = """schedule envelope(inverter; kw: 0..100) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(max V) if voltage(_, V).
limit(I, 10) if inverter(I, _), peak(_).
limit(I, 2) if inverter(I, _), peak(V), V > 1.05.
limit(I, Kw) if envelope(I, Kw).
"""
DEVICE = "inverter/i2"


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.1, 1.0, 1.0], TOLERANT_TABLES)
    needs(lambda: cluster.record.computed(DEVICE) == 2, "the cut")
    sleep(3)
    since = now()
    cluster.cut(cluster.controllers, ["bus/b0"], both_ways=False)
    sleep(3)
    if not WITHOUT:
        write("rows.csv", "inverter,from,until,kw", f"i0,{stamp(time() - 60)},{stamp(time() + 3600)},8")
        cluster.must("schedule envelope --from rows.csv --no-wait")
    sleep(15)
    writes = cluster.writes(DEVICE, since)
    if (most := max((it[0] for it in writes), default=0)) > 2:
        size(most)
        cluster.show("why i2")
        yield f"b0 is still at 1.1 pu, and i2 was written {writes}"


main(story)
