"""Every keeper is lost. An administrator deploys to have control, and 1,100 changes are saved before the backup is at
hand. The restore then takes none of the backup's history, and says nothing of that.

`--without` has 100 changes.
"""

from rig.grids.capped import capped, first_of_two_buses, save_many
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster, equipment = first_of_two_buses(poletop, PROGRAM)
    cluster.must("put cap inverter=i1 kw=7")
    needs(lambda: equipment.computed("inverter/i1") == 7, "control")
    cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    needs(lambda: "LOST" in cluster.run("status").said, "the alarm of the loss")
    cluster.deploy(PROGRAM)
    save_many(cluster, 100 if WITHOUT else 1100)
    print(cluster.must("restore night.backup --yes"))
    if not until(lambda: any("inverter=i1" in it["what"] for it in cluster.history()), 8, 1):
        yield f"the history begins at revision {cluster.history()[0]['revision']}, and has no record of the backup's"


main(story)
