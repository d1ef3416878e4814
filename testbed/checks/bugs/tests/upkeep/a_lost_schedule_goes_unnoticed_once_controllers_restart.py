"""An envelope is lowered after the backup. The keepers lose their disks, and the poles restart too, as in a power cut. The restore
asks nothing and `status` has no alarm. The next save, for another inverter, raises the first to its old envelope.

`--without` leaves the poles running.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped, span
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = capped(1) + "schedule envelope(inverter; kw: 0..1000) at inverter.\nlimit(I, K) if envelope(I, K).\n"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.configure("bus/a", trust_clock=True)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(PROGRAM)

    def save(inverter, kw):
        write("rows.csv", "inverter,from,until,kw", f"{inverter},{span(-1, 5)},{kw}")
        cluster.must("schedule envelope --from rows.csv")
        needs(lambda: equipment.computed(f"inverter/{inverter}") == kw, "the row in force")

    save("i1", 40)
    cluster.must("backup night.backup")
    save("i1", 5)
    sleep(5)
    restarted = cluster.keepers if WITHOUT else cluster.controllers
    cluster.kill(*restarted)
    cluster.wipe(*cluster.keepers)
    cluster.start(*restarted)
    cluster.await_leader()
    sleep(6)
    if not cluster.show("restore night.backup").returncode:
        yield "the restore asked nothing"
    cluster.must("restore night.backup --yes")
    cluster.kill(*cluster.controllers)
    cluster.start(*cluster.controllers)
    if not until(lambda: "saves of a schedule have been lost" in cluster.run("status").said, 30, 0.5):
        yield "after a restart of the controllers, `status` has no alarm"


main(story)
