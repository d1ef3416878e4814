"""A latch `starts 1`, and nobody has reset it. b0 loses its disk, and before it is back a deploy makes it `starts 0`.
The other inverters stay latched, and b0's runs.

--without: b0 keeps its disk.
"""

from time import sleep

from rig.grids.latches import LATCH, Latches
from rig.grids.three_buses import TABLES
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Latches(poletop, LATCH.replace("starts 0", "starts 1"), limit=0)
    cluster.kill("bus/b0")
    if not WITHOUT:
        cluster.wipe("bus/b0")
    cluster.deploy(TABLES + LATCH)
    sleep(4)
    return cluster.lifts_at_a_start("nobody reset its latch")


main(story)
