"""After the backup an envelope is lowered from 50 kW to 2, and nothing else is saved. Every keeper is lost. The restore
asks nothing, though the controllers have the later rows. The next save, for another device, puts 50 kW back in force.

`--without` saves a fact in place of the envelope, and the restore then asks.
"""

import time

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", "i2", trust_clock=True)

    def save(row):
        write("rows.csv", "inverter,from,until,kw", row)
        cluster.must("schedule envelope --from rows.csv")

    save(f"i1,{span(-1, 5)},50")
    cluster.must("backup night.backup")
    if WITHOUT:
        cluster.must("put cap inverter=i1 kw=2")
    else:
        save(f"i1,{span(-1, 5)},2")
    needs(lambda: a.computed("inverter/i1") == 2, "the lower limit")
    time.sleep(2)
    cluster.lose_every_keeper()
    time.sleep(5)
    if cluster.show("restore night.backup").returncode == 0:
        save(f"i2,{span(24, 25)},3")
        if until(lambda: a.computed("inverter/i1") == 50, 10):
            yield "nobody was asked or told, and the saved envelope of 2 kW is 50 again"


main(story)
