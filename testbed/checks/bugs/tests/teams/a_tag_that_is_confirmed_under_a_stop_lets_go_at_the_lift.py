"""docs/overrides.md: "you can tag an inverter and then lift the stop, and that inverter stays off". The only program is a named one with
`limit(I, 0) if tag(I)`, and it does not claim i1. Under a stop, a crew tags i1 with `put --wait`, and is told "In force", since the stop
has i1 at 0. The lift then writes i1 its full rating, with the tag still saved.

Right: the `put` says that the program has no claim on i1 and exits with 4, as it does with no stop. Or i1 stays at 0.
--without: there is no stop.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

FLEX = """fact tag(inverter) at inverter.
fact queue(inverter; kw: number) at inverter.
failsafe limit(I, 4) if queue(I, _).
limit(I, Kw) if queue(I, Kw).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("flex", program("program flex.", FLEX))
    cluster.must("put queue inverter=i0 kw=6")
    cluster.await_limits(6, None, None)
    if not WITHOUT:
        cluster.show("stop --reason fire")
    done = cluster.show("put tag inverter=i1 --wait 10s")
    if not WITHOUT:
        cluster.show("lift stop")
    sleep(6)
    if done.returncode == 0 and cluster.limits()[1] != 0:
        yield f"`put tag --wait` said {done.stdout.splitlines()[-1]!r}, and after the lift i1's limit is {cluster.limits()[1]} kW"


main(story)
