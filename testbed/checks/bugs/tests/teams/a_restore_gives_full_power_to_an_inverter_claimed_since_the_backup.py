"""A named program claims an inverter of 10 kW after the last backup, and holds it at 2 kW with a fail-safe of 1. Every keeper is lost, and
the backup is restored. With no stop or override anywhere, the inverter is then written 10 kW as a `failsafe`, for good.

Right: it stays at its fail-safe of 1 kW, as it does when the keepers remember the claim.
--without: the keepers are not lost.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now

FLEX = """fact queue(inverter; kw: number) at inverter.
failsafe limit(I, 1) if queue(I, _).
limit(I, Kw) if queue(I, Kw).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("flex", program("program flex.", FLEX))
    cluster.must("put queue inverter=i0 kw=6")
    cluster.must("backup saved.backup")
    cluster.must("put queue inverter=i1 kw=2")
    cluster.await_limits(6, 2, None)
    began = now()
    if not WITHOUT:
        cluster.lose_every_keeper()
    cluster.must("restore saved.backup --yes")
    sleep(12)
    if cluster.limits()[1] > 2:
        yield f"after the restore i1 was written (s, kW, source): {cluster.trail(1, began)}"


main(story)
