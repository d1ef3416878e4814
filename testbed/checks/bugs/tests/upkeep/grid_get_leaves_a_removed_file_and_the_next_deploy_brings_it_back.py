"""Another administrator's deploy has removed exempt.csv. The manual's `grid get --out grid --replace`, `init` and
`deploy` bring it back unasked, since `grid get` leaves the files that the model in force lacks. An inverter is
exempt from its cap again.

`--without` gets the model into an empty folder.
"""

import shutil

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    ids = [f"i{n}" for n in range(40)]
    cluster.init(
        bus=["id,controller", "a,p1"], inverter=["id,bus", *[f"{it},a" for it in ids]], exempt=["inverter", "i1"]
    )
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ids)
    cluster.deploy(
        PROGRAM.replace("if cap(I, Kw)", "if cap(I, Kw), not exempt(I)") + "fact exempt(inverter) at inverter."
    )
    shutil.copytree("cluster/grid", "bobs", ignore=lambda *_: ["exempt.csv"])
    cluster.must("deploy --grid bobs --yes")
    cluster.must("put cap inverter=i1 kw=95")
    needs(lambda: equipment.computed("inverter/i1") == 95, "the cap")
    cluster.must("delete cap inverter=i1")
    needs(lambda: equipment.computed("inverter/i1") == 100, "its end")
    if WITHOUT:
        shutil.rmtree("grid")
    done = cluster.run("grid get --out grid --replace")
    print(done.said)
    if done.returncode or "exempt" in done.said:
        return
    cluster.must("init grid --out cluster")
    print(cluster.run("deploy --grid cluster/grid").said)
    cluster.must("put cap inverter=i1 kw=0")
    if not until(lambda: equipment.computed("inverter/i1") == 0, 8):
        yield f"the withdrawn exemption is back, so with a cap of 0 the limit is {equipment.computed('inverter/i1')}"


main(story)
