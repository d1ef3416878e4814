"""An inverter has an envelope of 2 kW, in the backup and in every later save. After the backup a row for tomorrow is
saved for another device. Every keeper is lost, and restored. The inverter is then moved, and its new gateway runs it
with no envelope at all.

`--without` leaves out the save for tomorrow.
"""

import time

from rig.equipment import equip
from rig.grids.capped import ENVELOPED, span, trust_clocks, two_buses
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster = two_buses(poletop)
    trust_clocks(cluster, "bus/a", "bus/b")
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"]), equip(cluster, "bus/b", ["i1", "i3"])
    cluster.deploy(ENVELOPED)
    write("today.csv", "inverter,from,until,kw", *[f"{it},{span(-1, 5)},2" for it in ("i1", "i2", "i3")])
    cluster.must("schedule envelope --from today.csv")
    needs(lambda: a.computed("inverter/i1") == 2 == b.computed("inverter/i3"), "the envelopes")
    cluster.must("backup night.backup")
    if not WITHOUT:
        write("tomorrow.csv", "inverter,from,until,kw", f"i3,{span(24, 25)},3")
        cluster.must("schedule envelope --from tomorrow.csv")
    time.sleep(2)
    cluster.lose_every_keeper()
    print(cluster.must("restore night.backup --yes"))
    time.sleep(6)
    print(cluster.must("grid put inverter id=i1 bus=b --yes"))
    has_it = until(lambda: b.computed("inverter/i1") == 2, 20)
    print(cluster.must("schedule envelope --of i1"), cluster.must("status"), sep="")
    written = [it["value"] for it in b.of("inverter/i1")]
    if not has_it or max(written) > 2:
        yield f"i1's saved row says 2 kW. Its new gateway has written {written}"


main(story)
