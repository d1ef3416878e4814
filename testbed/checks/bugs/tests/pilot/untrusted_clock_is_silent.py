"""A gateway that distrusts its clock ignores its schedule, and no command or alarm says so."""

import time

from rig.grids.coop import bench
from rig.story import main, stamp, write


def story(poletop):
    c, d = bench(poletop, trust_clock=False)  # as by default on a board that no time service has synchronised
    c.historian("--period 10s --look 2s")
    write("day.csv", f"inverter,from,until,kw\ni1,{stamp(time.time() - 1800)},{stamp(time.time() + 7200)},0\n")
    saved = c.show("schedule envelope --from day.csv")
    time.sleep(12)
    said = saved.said + "".join(c.show(line).said for line in ("schedule", "status", "sites --troubled", "alarms"))
    print(f"i1 holds {d['i1'].kw} kW. Its envelope is 0.")
    if d["i1"].kw > 0 and not any(word in said.lower() for word in ("clock", "time of day", "calendar", "trust")):
        return "the envelope is ignored, and nothing says why"


main(story)
