"""`keeper replace LEADER s4` is saved while s4 is down. The leader rightly stays "until its successor answers", but no
controller takes it for a keeper any more. `status` sees no site, no stop is confirmed, and a gateway that restarts
gets no permit. All three keepers are up.

`--without` replaces a follower.
"""

import time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop, poles=("s4", "s9", "p9"))
    cluster.areas = {"s9": "z", "p9": "z"}
    cluster.init("--keepers s1,s2,s3", bus=["id,controller", "b,p9"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    equipment = equip(cluster, "bus/b", ["i1"], {"i1": 0})
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    cluster.kill("s4")
    leader = cluster.ask("status")["leader"]
    old = next(it for it in cluster.keepers if (it == leader) != WITHOUT)
    print(cluster.must(f"keeper replace {old} s4"))
    time.sleep(12)
    status, stop = cluster.run("status").said, cluster.run("stop --reason drill").said
    print(status, stop, f"under the stop the limit is {equipment.computed('inverter/i1')}", sep="\n")
    cluster.must("lift stop")
    if "not heard" in status or not any(it in stop for it in ("1 of 1", "sent: its client does not say")):
        yield "`status` and `stop` cannot see a healthy area"
    cluster.stop("bus/b")
    time.sleep(2)
    cluster.start("bus/b")
    if not until(lambda: equipment.computed("inverter/i1") == 100, 45):
        yield "45 s after a restart the gateway has no permit, and its inverter is in fail-safe, though a keeper leads"


main(story)
