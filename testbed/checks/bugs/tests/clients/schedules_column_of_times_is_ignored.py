"""A schedule's file has its dates under `start` and its times of day under `time`. Both are names for `from`, and the second
is ignored, so each noon's row is saved for midnight. With --without `start` has both.
"""

from rig.grids.coop import bench
from rig.story import WITHOUT, main, write


def story(poletop):
    c, _ = bench(poletop)
    header, between = ("start", " ") if WITHOUT else ("start,time", ",")
    write("noons.csv", f"inverter,{header},kw", *(f"i1,2090-06-2{day}{between}12:00,3" for day in (1, 2)))
    if c.show("schedule envelope --from noons.csv --each 2h --zone UTC").returncode == 1 and not WITHOUT:
        return None
    hours = [it["from_unix_s"] % 86400 / 3600 for it in c.ask("schedule envelope --of i1")["rows"]]
    return hours != [12, 12] and f"rows for noon begin at these hours: {hours}"


main(story)
