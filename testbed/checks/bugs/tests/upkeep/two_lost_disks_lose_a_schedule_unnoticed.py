"""An envelope is lowered from 50 kW to 2 while one keeper is down, and the other two then lose their disks. The poles and
the gateway have the later rows, but `status` shows no loss. The next save, for another device, puts 50 kW back in force.

`--without` saves a fact as well, and the loss is then noticed.
"""

import time

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", "i2", trust_clock=True)

    def save(row):
        write("rows.csv", "inverter,from,until,kw", row)
        cluster.show("schedule envelope --from rows.csv")

    save(f"i1,{span(-1, 5)},50")
    time.sleep(2)
    cluster.kill("s3")
    cluster.await_leader()
    save(f"i1,{span(-1, 5)},2")
    if WITHOUT:
        cluster.must("put cap inverter=i2 kw=9")
    needs(lambda: a.computed("inverter/i1") == 2, "the lower limit")
    time.sleep(2)
    cluster.kill("s1", "s2")
    cluster.wipe("s1", "s2")
    cluster.start(*cluster.keepers)
    cluster.await_leader()
    if until(lambda: "lost" in cluster.run("status").said.lower(), 12, gap=1):
        return
    save(f"i2,{span(24, 25)},3")
    if until(lambda: a.computed("inverter/i1") == 50, 10):
        yield "nobody was told of a loss, and the saved envelope of 2 kW is 50 again"


main(story)
