"""A schedule holds an inverter at 0. While its area is cut off from the keepers, it is tagged, and then its schedule is raised.
When the link returns, the rows come before the tag, and the tagged inverter has full power for about a second. So it has
with no cut, while another gateway is dead.
With --without the link is cut after the tag, no gateway dies, and the rows come later.
"""

import time
from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = (
    RATED
    + """fact tag(inverter) at inverter.
schedule envelope(inverter; kw: number) at inverter optional.
limit(I, 0) if tag(I).
limit(I, Kw) if envelope(I, Kw).
"""
)
KEEPERS = "{ 7400, 7401, 7402 }"


def story(poletop):
    c, wrong = Town(poletop, PROGRAM).up(), 0
    span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"

    def save(kw):
        write("rows.csv", "inverter,from,until,kw", f"i1,{span},{kw}")
        c.must("schedule envelope --from rows.csv --no-wait")

    def cut():
        drop(f"udp sport {KEEPERS} udp dport != {KEEPERS}", f"udp dport {KEEPERS} udp sport != {KEEPERS}")

    for turn in range(4):
        needs(lambda: c.record.computed("inverter/i1") == 5, "full power")
        save(0)
        needs(lambda: c.record.computed("inverter/i1") == 0, "the schedule")
        steps = [cut, lambda: c.must("put tag inverter=i1")]
        for step in reversed(steps) if WITHOUT else steps:
            step()
            sleep(1 + turn * 0.3)
        save(5)
        sleep(0.5)
        began = now()
        heal()
        sleep(4)
        print("writes after the link returned:", brief(c.since(began, "i1"), began))
        wrong += any(it["value"] for it in c.since(began, "i1"))
        c.must("delete tag inverter=i1")
    if wrong:
        yield f"a tagged inverter was raised from 0 to 5 kW after {wrong} of 4 cuts"
    if not WITHOUT:
        c.kill("bus/b3")
    sleep(5)
    save(0)
    needs(lambda: c.record.computed("inverter/i1") == 0, "the schedule")
    began = now()
    c.must("put tag inverter=i1")
    sleep(2 * WITHOUT)
    save(5)
    sleep(3)
    if any(it["value"] for it in c.since(began, "i1")):
        yield f"with another gateway dead, the tagged inverter was written {brief(c.since(began, 'i1'), began)}"


main(story)
