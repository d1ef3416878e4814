"""Under a stop, a deploy drops `limit`. A gateway with an old disk then raises it for good."""

from rig.grids.old_disks import READS, OldDisks
from rig.story import main

REACTIVE = """output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _).
reactive(I, 0) if inverter(I, B), voltage(B, _).
"""


def story(poletop):
    c = OldDisks(poletop)
    c.must("stop")
    c.all_at(0)
    c.deploy(READS + REACTIVE, "--grid cluster/grid --leave limit=unwritten")
    return c.moves_on_old_disks(is_blackout=True)


main(story)
