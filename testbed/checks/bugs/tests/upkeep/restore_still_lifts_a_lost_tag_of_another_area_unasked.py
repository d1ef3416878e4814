"""Every keeper is lost, and the manual's steps are followed: start the keepers, give them 20 s, `poletop restore FILE`.
Every controller is up and in reach. Those of a second area run a tag that was saved after the backup, so the restore
must ask.

It is a race, so the keepers are lost up to eight times. `--without` puts all in one area.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster = Cluster(poletop, poles=[f"p{n}" for n in range(1, 9)])
    cluster.areas = {} if WITHOUT else {f"p{n}": "b" for n in range(1, 5)}
    cluster.init(bus=["id,controller", "a,p1", "z,p5"], inverter=["id,bus", "i1,a", "i2,z"])
    cluster.start(*cluster.controllers, "bus/a", "bus/z")
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)
    cluster.must("backup night.backup")
    cluster.must("put cap inverter=i1 kw=0")
    needs(lambda: equipment.computed("inverter/i1") == 0, "the tag in force")
    time.sleep(5)
    for attempt in range(8):
        cluster.kill(*cluster.keepers)
        cluster.wipe(*cluster.keepers)
        time.sleep(3)
        cluster.start(*cluster.keepers)
        began = time.time()
        needs(lambda: "HAVE BEEN LOST" in cluster.run("status").stdout, "the alarm of the loss")
        until(lambda: cluster.ask("history").get("lost_up_to") == 2, 20, 0.5)
        done = cluster.run("restore night.backup")
        print(
            f"attempt {attempt}, after {time.time() - began:.1f} s, exit {done.returncode}: {done.said.splitlines()[0]}"
        )
        if done.returncode == 0:
            if until(lambda: equipment.computed("inverter/i1") == 100, 30):
                print(cluster.run("history").said, cluster.run("status").said, sep="\n")
                yield "the restore asked nothing, and the tagged inverter is at full power"
            return


main(story)
