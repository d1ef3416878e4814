"""After going back and upgrading again, changes that the keepers had archived get no SET ASIDE line. Later `history`
shows them as ordinary changes, and repeating one with its `--id` answers "Saved" and does nothing.

The earlier release is ca7f9eb1. `--without` saves 100 changes after the upgrade, and not 1,400, so that none is
archived.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, needs, until

PROGRAM = capped(failsafe_kw=1)
LOCKOUT = "put cap inverter=i1 kw=0 --id work-order-17"


def story(poletop):
    before = earlier_build()
    cluster = Cluster(before)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(PROGRAM)

    def restart_all(build):
        cluster.stop(*nodes)
        cluster.poletop = build
        cluster.start(*nodes)
        cluster.await_leader()

    def routine(count):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda n: cluster.must(f"put cap inverter=i2 kw={n}"), range(count)))

    restart_all(poletop)
    routine(10)
    print(cluster.must(LOCKOUT).strip())
    count = 100 if WITHOUT else 1400
    routine(count)
    restart_all(before)
    print("gone back:", cluster.must("put cap inverter=i2 kw=9").strip())
    restart_all(poletop)

    set_aside = [it["what"] for it in cluster.history() if "SET ASIDE" in it["what"]]
    print(f"upgraded again: {len(set_aside)} lines SET ASIDE, for {count + 11} changes that only the other log had")
    if not any("inverter=i1" in it for it in set_aside):
        yield f"{count + 11 - len(set_aside)} saved changes are out of force with no SET ASIDE line, among them `{LOCKOUT}`"

    routine(1000 - len(set_aside) + 20)
    shown = [it for it in cluster.history() if "inverter=i1" in it["what"] and "SET ASIDE" not in it["what"]]
    if shown:
        yield f"later the history shows it as an ordinary change: revision {shown[0]['revision']}, {shown[0]['what']}"
    again = cluster.run(LOCKOUT)
    print("saved again:", again.said)
    needs(lambda: equipment.computed("inverter/i1") is not None, "control")
    if again.returncode == 0 and not until(lambda: equipment.computed("inverter/i1") == 0, 10):
        yield f"saving it again exits with 0, but the limit stays {equipment.computed('inverter/i1')}, and `facts` has: {cluster.must('facts').strip()}"


main(story)
