"""A `kept` latch is tripped in the backup. Every keeper is lost, and the gateway's disk. Under a stopgap the latch trips, and the
rules reset it. The restore then gives the running gateway the backup's row, and the inverter is cut with no cause.

`--without` has the latch reset before the backup.
"""

from rig.grids.latched import Latched
from rig.story import WITHOUT, main, until


def story(poletop):
    cluster = Latched(poletop)
    if not WITHOUT:
        cluster.trip()
    cluster.go_on_under_a_stopgap(with_an_empty_gateway=True)
    cluster.trip()
    cluster.reset()
    cluster.must("restore night.backup --yes")
    if until(lambda: cluster.limit() == 1, 10):
        yield "the inverter whose latch was reset is cut to 1 kW"


main(story)
