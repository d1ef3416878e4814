"""After going back a release, changes that are saved while one keeper is down vanish at the next upgrade, with no
trace.

The earlier release is ca7f9eb1. `--without` leaves all three keepers up while the changes are saved.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, needs, until

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    before = earlier_build()
    cluster = Cluster(before)
    cluster.init("--operator mallory=operate", bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)

    def restart_all(build):
        cluster.stop(*[node for node in nodes if node in cluster.processes])
        cluster.poletop = build
        cluster.start(*nodes)
        cluster.await_leader()

    print("upgrade, save some changes, and restart the boards once")
    restart_all(poletop)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control after the upgrade")
    for _ in range(30):
        cluster.must("put cap inverter=i1 kw=100")
    restart_all(poletop)

    print("go back, with all the keepers")
    restart_all(before)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control after going back")
    if not WITHOUT:
        print("s3 goes down")
        cluster.kill("s3")
    for line in ("put cap inverter=i1 kw=0", "revoke --operator mallory"):
        print(" ", cluster.must(f"{line} --timeout 30s").strip())
    needs(lambda: equipment.computed("inverter/i1") == 0, "the cap in force")

    print("upgrade again, all together")
    restart_all(poletop)
    until(lambda: equipment.computed("inverter/i1") is not None, 30)
    time.sleep(10)
    facts, history, status = (cluster.must(it) for it in ("facts", "history", "status"))
    print(f"facts:\n{facts}history:\n{history}status:\n{status}")
    if "kw=0" not in facts:
        yield f"the saved cap is gone, and the inverter's limit is {equipment.computed('inverter/i1')}"
        if "kw=0" not in history:
            yield "the history has no line for it, not even SET ASIDE"
    if cluster.run("facts", "mallory").returncode == 0:
        yield "the revoked operator mallory is let in again"


main(story)
