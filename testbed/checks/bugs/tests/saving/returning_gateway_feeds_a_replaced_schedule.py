"""A feeder's gateway that was off during a save gives the replaced rows to the rules when it starts, and inverters
follow them.

The feeder's pole and its gateway lose power together, and the gateway is back first. With --without, they go off
just after the save, and not just before.
"""

import time
from time import sleep

from rig.grids.town import HEAD, Town, brief, small_grid
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = (
    HEAD
    + """schedule cap(feeder; kw: number) at feeder.
limit(I, Kw) if inverter(I, B, _), bus(B, F, _), cap(F, Kw), voltage(B, _).
"""
)


def story(poletop):
    c = Town(poletop, PROGRAM, small_grid(feeders=1)).up(wait=False)
    c.start("feeder/f1")

    def save(kw):
        write("cap.csv", "feeder,from,until,kw", f"f1,{stamp(time.time() - 60)},{stamp(time.time() + 3600)},{kw}")
        c.must("schedule cap --from cap.csv --no-wait")

    wrong = 0
    for turn in range(4):
        save(5)
        needs(lambda: set(c.values().values()) == {5}, "the first rows")
        if not turn:
            host = c.last("i1")["host"]
        if WITHOUT:
            save(0.5)
            needs(lambda: set(c.values().values()) == {0.5}, "the second rows")
            sleep(1)
        c.kill("feeder/f1", host)
        needs(lambda: set(c.values().values()) == {1.5}, "the fail-safe")
        if not WITHOUT:
            save(0.5)
        sleep(8)
        began = now()
        c.start("feeder/f1")
        needs(lambda: set(c.values().values()) == {0.5}, "the second rows")
        print(f"with {host} down, writes to i1 after feeder/f1 started:", brief(c.since(began, "i1"), began))
        wrong += any(it["value"] == 5 for it in c.since(began))
        c.start(host)
        sleep(4)
    print(f"the row that had been replaced 8 s before, 5 kW for 0.5, was written in {wrong} of 4 starts")
    return wrong


main(story)
