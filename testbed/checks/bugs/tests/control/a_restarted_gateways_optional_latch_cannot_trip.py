"""With no leader, b0 restarts on its own sound disk, and then reads 1.4 pu. Its `optional kept` latch cannot trip, and the others'
full power is renewed by `rule` without it.

--without: b0 does not restart.
"""

from time import sleep

from rig.grids.latches import ANY_LATCH_CUTS_ALL, Latches
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Latches(poletop, ANY_LATCH_CUTS_ALL)
    cluster.kill("s0", "s1")
    sleep(4)
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
    sleep(6)
    cluster.pu[0] = 1.4
    sleep(20)
    if cluster.record.computed("inverter/i2") == 5:
        yield "after 20 s at 1.4 pu, i2 has 5 kW by rule"


main(story)
