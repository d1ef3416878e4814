"""Every keeper's log is lost, and their archives are not. After the restore, the archives still have the lost changes.
Once the history is next trimmed those count as this log's, so saving one again under its work order's `--id` prints
"Saved" and does nothing.

`--without` loses the archives too.
"""

from rig.cluster import KEEPERS
from rig.grids.capped import capped, first_of_two_buses, save_many
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster, equipment = first_of_two_buses(poletop, PROGRAM)
    cluster.must("backup night.backup")
    save_many(cluster, 20)
    cluster.must("put cap inverter=i1 kw=0 --id wo-12")
    save_many(cluster, 1050)
    cluster.kill(*KEEPERS)
    for keeper in KEEPERS:
        (cluster.folder(keeper) / "data/keeper.redb").unlink()
    if WITHOUT:
        cluster.wipe(*KEEPERS)
    cluster.start(*KEEPERS)
    cluster.await_leader()
    cluster.must("restore night.backup --yes")
    needs(lambda: equipment.computed("inverter/i1") == 100, "the restore in force")
    save_many(cluster, 1050)
    done = cluster.run("put cap inverter=i1 kw=0 --id wo-12")
    if done.returncode == 0 and not until(lambda: equipment.computed("inverter/i1") == 0, 12):
        yield f"{done.said!r}, but the limit is {equipment.computed('inverter/i1')}"


main(story)
