"""A schedule's file gives each row's time as a span, as in `2030-06-21 12:00-12:30`. The span's end is taken for an offset
from UTC, whatever --zone says, and the rows are saved for other hours. With --without each cell has only its start.
"""

import time

from rig.grids.coop import bench
from rig.story import WITHOUT, main, write


def story(poletop):
    c, _ = bench(poletop)
    midnight = (int(time.time()) // 86400 + 2) * 86400
    starts = [midnight + 12 * 3600 + 1800 * n for n in range(8)]
    clock = lambda form, at: time.strftime(form, time.gmtime(at))
    cell = lambda at: clock("%Y-%m-%d %H:%M", at) + ("" if WITHOUT else clock("-%H:%M", at + 1800))
    write("exports.csv", "inverter,time,kw", *(f"i1,{cell(at)},{n}" for n, at in enumerate(starts)))
    if c.show("schedule envelope --from exports.csv --each 30m --zone UTC").returncode == 1 and not WITHOUT:
        return None
    c.show("schedule envelope --of i1")
    saved = [it["from_unix_s"] for it in c.ask("schedule envelope --of i1")["rows"]]
    hours = [(got - meant) / 3600 for got, meant in zip(saved, starts, strict=True)]
    return any(hours) and f"the rows were saved this many hours late: {hours}"


main(story)
