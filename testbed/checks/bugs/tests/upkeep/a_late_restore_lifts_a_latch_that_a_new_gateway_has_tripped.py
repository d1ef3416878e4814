"""A `kept` latch has tripped and been reset before the backup. Every keeper is lost, and the gateway's disk. A stopgap is deployed,
and the latch trips. The restore then gives the running gateway the backup's row, and the inverter has full power.

`--without` leaves the gateway its disk.
"""

from rig.grids.latched import Latched
from rig.story import WITHOUT, main, until


def story(poletop):
    cluster = Latched(poletop)
    cluster.go_on_under_a_stopgap(with_an_empty_gateway=not WITHOUT)
    cluster.trip()
    cluster.must("restore night.backup --yes")
    if until(lambda: cluster.limit() == 100, 10):
        yield "the tripped inverter is given 100 kW"


main(story)
