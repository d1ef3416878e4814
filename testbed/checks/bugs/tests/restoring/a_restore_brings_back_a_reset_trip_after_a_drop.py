"""A `kept` latch has tripped when a backup is taken, and is then reset. A deploy drops the latch, and is rolled back. Every keeper is
then lost, and the backup is restored. The gateway runs throughout.

Right: a late restore brings back no trip that was reset.
Wrong: the drop has voided the reset, and the keepers have lost the drop. So the backup's row wins over one that was never set.

--without: the latch is never dropped.
"""

from time import sleep

from rig.grids.latches import LATCH, Latches
from rig.grids.three_buses import TABLES
from rig.story import WITHOUT, main, needs

I0 = "inverter/i0"


def story(poletop):
    cluster = Latches(poletop)
    cluster.drive(1.2, 0, then_s=4)
    cluster.must("backup night.backup")
    cluster.drive(0.8, 5)
    if not WITHOUT:
        cluster.deploy(TABLES + LATCH.replace("trip", "other"))
        sleep(3)
        cluster.must("rollback --yes")
    sleep(4)
    cluster.await_limit(5)
    cluster.keepers = ["s0", "s1", "s2"]
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    sleep(6)
    needs(lambda: cluster.record.computed(I0) is not None, "control")
    return cluster.record.computed(I0) == 0 and "a trip that was reset has come back from the backup"


main(story)
