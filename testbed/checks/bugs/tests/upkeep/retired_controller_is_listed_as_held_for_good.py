"""After a restore, a controller is retired as the manual says. `status` then lists it as a device that is held until a
gateway lets go of it, though no such gateway has ever run.

`--without` leaves out the restore.
"""

from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster, a = one_bus(poletop, capped(failsafe_kw=0), "i1")
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    if not WITHOUT:
        cluster.must("backup night.backup")
        cluster.lose_every_keeper()
        cluster.must("restore night.backup --yes")
    cluster.must("revoke p2")
    cluster.stop("p2")
    cluster.controllers.remove("p2")
    cluster.init()
    cluster.must("deploy --grid cluster/grid --yes")
    if not until(lambda: not cluster.ask("status").get("held"), 10, gap=0.5):
        yield cluster.must("status")


main(story)
