"""After the upgrade, an old backup is restored, a row is saved, and the right backup is restored. Going back replayed that
entry with its earlier meaning, and the keepers had the old backup's rows again. The gateway must also keep its rows and its
old lifts, there and after the next upgrade. The earlier release is a79917ef.

`--without` does not go back.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import ENVELOPED, span, trust_clocks
from rig.story import WITHOUT, earlier_build, main, needs, until, write


def story(poletop):
    cluster = Cluster(earlier_build())
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    trust_clocks(cluster, "bus/a")
    cluster.poletop = poletop
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(ENVELOPED)

    def save(inverter, kw):
        write("rows.csv", "inverter,from,until,kw", f"{inverter},{span(-1, 5)},{kw}")
        cluster.must("schedule envelope --from rows.csv")

    for kw, name in ((50, "old"), (30, "right")):
        save("i1", kw)
        cluster.must(f"backup {name}.backup")
    for n in range(20):
        cluster.run(f"override w{n} limit --at-most 4 --reason work")
        needs(lambda: a.computed("inverter/i1") == 4, "the override")
        cluster.must(f"lift w{n}")
        needs(lambda: a.computed("inverter/i1") == 30, "its lift")
    cluster.lose_every_keeper()
    cluster.must("restore old.backup --yes")
    save("i2", 2)
    cluster.must("restore right.backup --yes")
    needs(lambda: a.computed("inverter/i1") == 30, "the right backup's row")

    for step, build in ("gone back", poletop if WITHOUT else earlier_build()), ("upgraded again", poletop):
        time.sleep(2)
        cluster.stop("bus/a")
        cluster.stop(*cluster.controllers)
        needs(lambda: a.computed("inverter/i1") is None, "the fail-safe")
        cluster.poletop = build
        cluster.start(*cluster.controllers, "bus/a")
        rows = cluster.must("schedule envelope --of i1 --timeout 60s")
        if "kw=30" not in rows or not until(lambda: a.computed("inverter/i1") == 30, 30):
            yield f"{step}, the inverter has {a.computed('inverter/i1')} and the keepers have {rows}"


main(story)
