"""night.backup is a symbolic link to a file on other storage. `backup` replaces the link, and exits with 0. The file
there stays old for good.

`--without` names the file itself.
"""

import os
from pathlib import Path

from rig.grids.capped import capped, two_buses
from rig.story import WITHOUT, main

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = two_buses(poletop)
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    os.mkdir("nas")
    cluster.must("backup nas/night.backup")
    os.symlink("nas/night.backup", "night.backup")
    before = Path("nas/night.backup").read_text()
    cluster.must("put cap inverter=i1 kw=0")
    done = cluster.run("backup nas/night.backup" if WITHOUT else "backup night.backup")
    if done.returncode == 0 and Path("nas/night.backup").read_text() == before:
        yield f"{done.said!r}, but the file that it named is unchanged, and the link is gone"


main(story)
