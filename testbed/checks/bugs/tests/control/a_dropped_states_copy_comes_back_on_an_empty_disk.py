"""A latch `starts 1`, and has been reset. b0 loses its disk. One deploy drops the state, and another declares it again, so it starts
afresh at 1. b0 comes back empty, and is given the dropped state's 0.

--without: b0 runs through the deploys.
"""

from time import sleep

from rig.grids.latches import LATCH, Latches
from rig.grids.three_buses import TABLES
from rig.story import WITHOUT, main

PROGRAM = LATCH.replace("starts 0", "starts 1")


def story(poletop):
    cluster = Latches(poletop, PROGRAM, limit=0)
    cluster.drive(0.8, 5)
    if not WITHOUT:
        cluster.kill("bus/b0")
    for program in (PROGRAM.replace("trip", "other"), PROGRAM):
        cluster.deploy(TABLES + program)
        sleep(5)
    if WITHOUT:
        cluster.kill("bus/b0")
    cluster.wipe("bus/b0")
    return cluster.lifts_at_a_start("its latch should have started afresh")


main(story)
