"""An envelope is lowered from 9 to 2 kW after the backup, and every keeper is lost. The gateways go on with 2 kW after
the restore, "until the next save". But revoking an unused gateway, which saves no schedule, puts the 9 kW back.

`--without` saves a fact in place of the revocation.
"""

import time

from rig.equipment import equip
from rig.grids.capped import ENVELOPED, span, trust_clocks, two_buses
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster = two_buses(poletop)
    cluster.init(bus=["id,controller", "a,p1", "b,p2", "spare,p1"])
    trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(ENVELOPED)
    for kw in 9, 2:
        write("today.csv", "inverter,from,until,kw", f"i1,{span(-1, 5)},{kw}")
        cluster.must("schedule envelope --from today.csv")
        needs(lambda kw=kw: a.computed("inverter/i1") == kw, "the envelope")
        cluster.must(f"backup {kw}.backup")
    cluster.lose_every_keeper()
    cluster.must("restore 9.backup --yes")
    time.sleep(6)
    print("after the restore:", a.computed("inverter/i1"))
    print(cluster.must("put cap inverter=i2 kw=5" if WITHOUT else "revoke bus/spare"))
    if until(lambda: a.computed("inverter/i1") == 9, 10):
        yield "the replaced row of 9 kW is in force again, though nobody has saved a schedule"


main(story)
