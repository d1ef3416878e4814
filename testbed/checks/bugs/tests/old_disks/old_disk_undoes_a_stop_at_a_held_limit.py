"""Under an override of 0 on every device, a deploy declares `limit` `hold`. A gateway with an old disk then raises it for good.

Under the stop itself such a deploy is refused.
"""

from rig.grids.old_disks import OldDisks, holding
from rig.story import main


def story(poletop):
    c = OldDisks(poletop)
    c.must("override off limit --at-most 0 --reason fire")
    c.all_at(0)
    c.deploy(holding(4), "--grid cluster/grid --shelve off")
    return c.moves_on_old_disks(is_blackout=True)


main(story)
