"""Another `kept` state of the gateway follows a voltage that swings. A latch then trips, and 6 s later the disk is lost.
There was a leader all along, but it has no copy.

--without: the voltage does not swing.
"""

from time import sleep

from rig.grids.latches import LATCH, Latches
from rig.story import WITHOUT, main, until

BUSY = """state high(inverter; x: 0..1 starts 0) at inverter kept.
next high(I, 1) if inverter(I, B), voltage(B, V), V > 1.03.
next high(I, 0) if inverter(I, B), voltage(B, V), V < 1.01.
output q(inverter; kvar: number) at inverter hold.
q(I, X) if high(I, X).
"""


def story(poletop):
    cluster = Latches(poletop, LATCH + BUSY)
    for swing in range(0 if WITHOUT else 45):
        cluster.pu[0] = (1.04, 1.0)[swing % 2]
        sleep(0.8)
    cluster.pu[0], permits = 1.0, cluster.log("bus/b0").count("has permit")
    for swing in range(0 if WITHOUT else 16):
        cluster.pu[0] = (1.0, 1.04)[swing % 2]
        if until(lambda: cluster.log("bus/b0").count("has permit") > permits, 0.8):
            break
    sleep(0.5)
    cluster.drive(1.2, 0, then_s=6)
    cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    return cluster.lifts_at_a_start("the latch tripped 6 s before the disk was lost")


main(story)
