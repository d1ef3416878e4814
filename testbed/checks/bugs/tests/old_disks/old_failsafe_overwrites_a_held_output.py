"""With every controller up, an old disk's fail-safe is written over an output that is now declared `hold`."""

from rig.grids.old_disks import OldDisks, holding
from rig.story import main


def story(poletop):
    c = OldDisks(poletop)
    c.deploy(holding(1))
    c.all_at(20)
    c.deploy(holding(1, over_pu=2))
    return c.moves_on_old_disks(is_blackout=False)


main(story)
