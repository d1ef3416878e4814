"""A restore is rehearsed on a bench, apart from the grid. Later one real keeper's board dies, and a spare from the
bench takes its place, with the rehearsal's log still on its disk. The two healthy keepers, which have a leader, give
their log up for it.

`--without` empties the spare's disk first. a79917ef passes either way.
"""

import shutil
import subprocess
import sys
import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, Void, main, needs, until

PROGRAM = capped(failsafe_kw=1)
BENCH = """ip link set lo up
for k in s1 s2 s3; do "$0" node cluster/controllers/$k/node.toml >$k.log 2>&1 & done
"$0" restore ../night.backup --yes --timeout 40s && sleep 5
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    shutil.copytree("cluster", "bench/cluster")
    cluster.start(*cluster.controllers, "bus/a")
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)
    print(cluster.must("backup night.backup").strip())
    print(cluster.must("put cap inverter=i1 kw=0").strip())
    needs(lambda: equipment.computed("inverter/i1") == 0, "the tag in force")
    time.sleep(1)

    print("the rehearsal, on a network of its own")
    if subprocess.run(
        ["unshare", "--net", "--pid", "--fork", "--kill-child", "sh", "-c", BENCH, poletop],
        cwd="bench",
        env=cluster.environment(),
        stdout=sys.stdout,
        check=False,
    ).returncode:
        raise Void("the rehearsal failed")

    status = cluster.must("status")
    dead = next(line.split()[1] for line in status.splitlines() if line.startswith("keeper") and "is following" in line)
    print(f"{dead}, a follower, dies, and its spare from the bench takes its place")
    cluster.kill(dead)
    cluster.wipe(dead)
    if not WITHOUT:
        (cluster.folder(dead) / "data").mkdir()
        shutil.copy("bench" / cluster.folder(dead) / "data/keeper.redb", cluster.folder(dead) / "data")
    cluster.start(dead)
    until(lambda: equipment.computed("inverter/i1") == 100, 30)
    cluster.await_leader()
    facts = cluster.run("facts").said
    print(f"facts:\n{facts}\nhistory:\n{cluster.run('history').said}\nstatus:\n{cluster.run('status').said}")
    if "kw=0" not in facts:
        yield "a saved tag is gone, though two healthy keepers with a leader had it"
    if equipment.computed("inverter/i1") == 100:
        yield "the tagged inverter is at full power"


main(story)
