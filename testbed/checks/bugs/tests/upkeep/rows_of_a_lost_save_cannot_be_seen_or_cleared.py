"""A schedule gets its first rows after the backup. Every keeper is lost and restored, and the gateway goes on following
those rows. `poletop schedule` then says that there are none, and `--clear` is refused.

`--without` takes the backup after the save.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped, span, trust_clocks
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """schedule envelope(inverter; kw: 0..1000) at inverter optional.
limit(I, Kw) if envelope(I, Kw).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    cluster.must("backup night.backup")
    write("rows.csv", "inverter,from,until,kw", f"i1,{span(-1, 5)},2")
    cluster.must("schedule envelope --from rows.csv")
    needs(lambda: a.computed("inverter/i1") == 2, "the envelope")
    if WITHOUT:
        cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    if not WITHOUT and not until(lambda: "LOST      inverter/i1" in cluster.must("status"), 15, 0.5):
        yield "`status` does not name the inverter that follows the lost rows"
    cluster.show("schedule envelope --clear")
    if not until(lambda: a.computed("inverter/i1") == 100, 12):
        yield "the inverter follows a row that `--clear` does not withdraw"


main(story)
