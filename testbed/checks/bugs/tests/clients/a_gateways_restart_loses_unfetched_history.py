"""The historian is down, and a gateway is restarted, and another crashes. All that they had summed up meanwhile is lost. With
--without they run on.
"""

import time

from rig.grids.coop import bench
from rig.story import WITHOUT, main, needs, stamp, until


def story(poletop):
    c, _ = bench(poletop)
    c.historian()

    def periods(inverter, at):
        return c.ask(f"why {inverter} --at {stamp(at)}")["measured"]

    began = time.time() + 1
    time.sleep(1)
    needs(lambda: periods("i1", began) and periods("i3", began), "the first period", gap=0.5)
    c.stop("historian")
    time.sleep(10)
    ended = time.time()
    if not WITHOUT:
        c.kill("bus/b2")
        c.stop("bus/b1")
        c.start("bus/b1", "bus/b2")
    c.historian()
    for inverter, back in [("i1", 8), ("i1", 0.2), ("i3", 6)]:
        if not until(lambda it=inverter, back=back: periods(it, ended - back), 20, 0.5):
            yield f"{inverter} has a gap {back} s before its gateway ended"
    later = time.time()
    needs(lambda: periods("i1", max(later, time.time() - 5)), "a period of the new start", gap=0.5)


main(story)
