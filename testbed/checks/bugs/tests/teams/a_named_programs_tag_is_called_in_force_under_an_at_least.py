"""An `--at-least 4` holds an inverter that only a named program claims. A crew tags it with `put --wait`, and is told "In force".

Right: the command names the inverter and exits with 4, as it does for `main`.
--without: there is no override.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

FLEX = """fact tag(inverter) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 6) if inverter(I, _, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("flex", program("program flex.", FLEX))
    cluster.await_limits(6, 6, 6)
    if not WITHOUT:
        cluster.must("override support limit --at-least 4 --reason peak")
    done = cluster.show("put tag inverter=i1 --wait 6s")
    sleep(1)
    if done.returncode == 0 and cluster.limits()[1] != 0:
        yield f"`put tag --wait` said {done.stdout.splitlines()[-1]!r}, and i1's limit is {cluster.limits()[1]} kW"


main(story)
