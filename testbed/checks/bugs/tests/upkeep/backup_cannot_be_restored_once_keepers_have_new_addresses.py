"""Two of three keepers get new addresses after the backup, one at a time. When every keeper is then lost, the restore
is refused.

`--without` leaves the addresses alone.
"""

from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster, equipment = one_bus(poletop, PROGRAM, "i1")
    cluster.must("put cap inverter=i1 kw=40")
    needs(lambda: equipment.computed("inverter/i1") == 40, "control")
    print(cluster.must("backup night.backup").strip())
    for n, keeper in enumerate([] if WITHOUT else ["s1", "s2"]):
        cluster.addresses[keeper] = f"127.0.0.1:{7500 + n}"
        cluster.init()
        cluster.stop(keeper)
        cluster.start(keeper)
        print(cluster.must("deploy --grid cluster/grid --yes --timeout 30s").splitlines()[0])
        needs(lambda: cluster.must("status").count("is following") == 2, "every keeper in its seat")

    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    done = cluster.run("restore night.backup --yes --timeout 40s")
    print(done.said)
    if done.returncode:
        yield f"the restore exits with {done.returncode}, and the backup's facts and history cannot be had back"
    else:
        cluster.must("put cap inverter=i1 kw=7")
        needs(lambda: equipment.computed("inverter/i1") == 7, "a save in force after the restore")


main(story)
