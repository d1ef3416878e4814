"""Every keeper is lost, an administrator deploys, and then restores. No deploy of the backup can be rolled back to.

`--without` restores with no deploy before it.
"""

from rig.grids.capped import capped, first_of_two_buses
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster, equipment = first_of_two_buses(poletop, PROGRAM.replace("100", "95"))
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    needs(lambda: "LOST" in cluster.run("status").said, "the alarm of the loss")
    if not WITHOUT:
        print(cluster.run("deploy program.rules --grid cluster/grid --yes").said)
    print(cluster.must("restore night.backup --yes"))
    done = cluster.run("rollback 1 --yes")
    if not until(lambda: equipment.computed("inverter/i1") == 95, 12):
        yield f"the program of revision 1, which the backup has, is gone: {done.said.splitlines()[-1]}"


main(story)
