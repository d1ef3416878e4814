"""Rows that are saved for the shadow do not reach a gateway that has no work yet. The preview and the first setpoints
use its old ones.

A feeder's cap was used before, at 1.05 kW. It is saved anew, at 0.2 kW, for a shadow that reads it, as
docs/schedules.md advises. With --without, the program in force gives the feeder's gateway some other work.
"""

import random
import time
from time import sleep

from rig.grids.town import RATED, Town, brief, small_grid
from rig.story import WITHOUT, main, needs, now, stamp, write

WORK = (
    """state s(feeder; x: 0..1 starts 0) at feeder.
limit(I, 9 + X) if inverter(I, B, _), bus(B, F, _), s(F, X).
"""
    if WITHOUT
    else ""
)
FIXED = RATED + WORK + "limit(I, 1) if inverter(I, _, _).\n"
CAPPED = (
    RATED
    + WORK
    + """schedule cap(feeder; kw: number) at feeder.
limit(I, Kw) if inverter(I, B, _), bus(B, F, _), cap(F, Kw).
"""
)


def story(poletop):
    c = Town(poletop, CAPPED, small_grid(feeders=1)).up(wait=False)
    c.start("feeder/f1")

    def save(kw):
        soon = int(time.time()) + 3600
        a_day = (
            f"f1,{stamp(soon + n * 300)},{stamp(soon + n * 300 + 300)},{random.randint(1000, 4999) / 1000}"
            for n in range(288)
        )
        write("cap.csv", "feeder,from,until,kw", f"f1,{stamp(time.time() - 60)},{stamp(soon)},{kw}", *a_day)
        c.show("schedule cap --from cap.csv")

    save(1.05)
    needs(lambda: set(c.values().values()) == {1.05}, "the first rows")
    write("fixed.rules", FIXED)
    c.must("deploy fixed.rules --yes --shelve cap")
    needs(lambda: set(c.values().values()) == {1}, "the fixed limit")
    sleep(6)
    c.must("deploy --shadow first.rules")
    save(0.2)
    sleep(5)
    began = now()
    unasked = c.show("promote").returncode == 0
    if not unasked:
        c.must("promote --yes")
    needs(lambda: set(c.values().values()) == {0.2}, "the second rows")
    print("writes to i1 since the promotion:", brief(c.since(began, "i1"), began))
    print("every limit fell from 1 kW to 0.2, and it was", "NOT asked about" if unasked else "asked about")
    return unasked or any(it["value"] == 1.05 for it in c.since(began))


main(story)
