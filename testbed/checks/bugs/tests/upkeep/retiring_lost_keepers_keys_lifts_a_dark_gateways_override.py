"""A crew's override is given after the backup. The keepers lose their disks and the poles restart, while the gateway's link is down.
After the restore the old keepers' keys are retired. The gateway returns, and drops the override for good.

--without: no key is retired.
"""

from time import sleep

from rig.grids.lost_override import LostOverride
from rig.story import WITHOUT, main


def story(poletop):
    cluster = LostOverride(poletop, "b")
    if not WITHOUT:
        cluster.must("rotate issue s1 s2 s3")
        sleep(4)
        for keeper in cluster.keepers:
            cluster.must(f"rotate retire {keeper} --below 2")
        sleep(4)
    return cluster.heal_and_judge()


main(story)
