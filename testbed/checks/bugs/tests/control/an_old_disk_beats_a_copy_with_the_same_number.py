"""A latch trips, and the keepers have its copy. While there is no leader it is reset, the disk is imaged, and it trips again.
Long after a leader is back, the image is restored. It wins over the keepers' copy, which was right, and then replaces that.

--without: there is a leader throughout.
"""

from time import sleep

from rig.grids.latches import Latches
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Latches(poletop)
    cluster.drive(1.2, 0)
    if not WITHOUT:
        cluster.kill("s0", "s1")
    sleep(2)
    cluster.drive(0.8, 5)
    cluster.take_image("bus/b0")
    cluster.drive(1.2, 0)
    if not WITHOUT:
        cluster.start("s0", "s1")
    cluster.await_leader()
    sleep(10)
    cluster.kill("bus/b0")
    cluster.restore_image("bus/b0")
    return cluster.lifts_at_a_start("the latch had tripped")


main(story)
