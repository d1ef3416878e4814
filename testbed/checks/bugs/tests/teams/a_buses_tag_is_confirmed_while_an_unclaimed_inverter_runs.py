"""The crew's program has `limit(I, 0) if inverter(I, B, _), isolated(B)`, and claims only some inverters. Another program sets the rest.
A crew gives `put isolated bus=b1 --wait`, and is told "In force at 3 of 3 devices" with the status 0. The inverter on that bus, which
the crew's program does not claim, runs on at full power. It takes no fault.

Right: `--wait` exits with 4 for a device "that the fact's program does not claim" (docs/keepers.md).
--without: the crew tags the inverter itself, and is told that it is NOT HELD.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

OTHERS = """failsafe limit(I, 1) if inverter(I, _, _).
limit(I, Rated) if inverter(I, _, Rated).
"""
CREW = """fact tag(inverter) at inverter.
fact isolated(bus) at bus.
fact enrolled(inverter) at inverter.
failsafe limit(I, 4) if enrolled(I).
limit(I, 6) if enrolled(I).
limit(I, 0) if tag(I).
limit(I, 0) if inverter(I, B, _), isolated(B).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("others", program("program others.", OTHERS))
    cluster.deployed("crew", program("program crew.", CREW))
    cluster.must("put enrolled inverter=i0")
    cluster.await_limits(6, 10, 10)
    done = cluster.show(f"put {'tag inverter=i1' if WITHOUT else 'isolated bus=b1'} --wait 5s")
    sleep(2)
    if done.returncode == 0 and cluster.limits()[1] != 0:
        yield f"`put --wait` exited with 0, and the limit of the inverter on the tagged bus is {cluster.limits()[1]} kW"


main(story)
