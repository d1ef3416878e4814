"""After the backup a crew caps an inverter at 0, and twenty schedules are saved. The restore says that it undoes those
twenty, which it does not. It leaves out the cap, which is all that it does undo.

`--without` saves only two schedules.
"""

from rig.cluster import Cluster
from rig.grids.capped import ENVELOPED, span
from rig.story import WITHOUT, main, write


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers)
    cluster.deploy(ENVELOPED)
    cluster.must("backup night.backup")
    cluster.must("put cap inverter=i1 kw=0")
    for hour in range(2 if WITHOUT else 20):
        write("next.csv", "inverter,from,until,kw", f"i1,{span(hour, hour + 1)},3")
        cluster.must("schedule envelope --from next.csv --no-wait")
    if "cap inverter=i1" not in cluster.show("restore night.backup").said:
        yield "the question does not name the one change that would be undone"


main(story)
