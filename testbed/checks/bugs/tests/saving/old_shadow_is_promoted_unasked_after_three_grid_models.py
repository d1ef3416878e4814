"""A shadow is stored, and then a protective rule is deployed. Three new grid models follow. `promote` no longer sees
that the shadow is older than the program in force, and takes the rule away unasked.

`--without` deploys only two models.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    write("trial.rules", PROGRAM.replace("limit(I, 100)", "limit(I, 99)"))
    cluster.must("deploy --shadow trial.rules")
    cluster.deploy(PROGRAM + "limit(I, 0) if power(I, P), P > 20.", "")
    for survey in range(2 if WITHOUT else 3):
        cluster.init(bus=["id,controller,survey", f"a,p1,{survey}"])
        cluster.must("deploy --grid cluster/grid --yes")
    if until(lambda: cluster.show("promote").returncode == 0, 4, gap=2):
        yield "the older shadow has replaced the program in force, with no question"


main(story)
