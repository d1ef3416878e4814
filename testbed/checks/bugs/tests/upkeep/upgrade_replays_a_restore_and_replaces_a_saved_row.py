"""Under the earlier release every keeper is lost. An old backup is restored, an envelope of 2 kW is saved, and then
the right backup is restored, which leaves the 2 kW. The upgrade replays that entry with today's meaning, and the
inverter gets the backup's 30 kW, with no word anywhere. The earlier release is a79917ef.

`--without` restarts the earlier release.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import ENVELOPED, span, trust_clocks
from rig.story import WITHOUT, earlier_build, main, needs, until, write


def story(poletop):
    cluster = Cluster(earlier_build())
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(ENVELOPED)

    def save(kw):
        write("rows.csv", "inverter,from,until,kw", f"i1,{span(-1, 5)},{kw}")
        cluster.must("schedule envelope --from rows.csv")

    for kw, name in ((50, "old"), (30, "right")):
        save(kw)
        cluster.must(f"backup {name}.backup")
    cluster.lose_every_keeper()
    cluster.must("restore old.backup --yes")
    save(2)
    cluster.must("restore right.backup --yes")
    needs(lambda: a.computed("inverter/i1") == 2 and "kw=2" in cluster.must("schedule envelope --of i1"), "2 kW")

    cluster.stop("bus/a")
    cluster.stop(*cluster.controllers)
    cluster.poletop = earlier_build() if WITHOUT else poletop
    cluster.start(*cluster.controllers)
    cluster.await_leader()
    cluster.start("bus/a")
    if until(lambda: a.computed("inverter/i1") == 30, 8):
        yield f"the saved row of 2 kW is now {cluster.must('schedule envelope --of i1')}"


main(story)
