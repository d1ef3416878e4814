"""`restore` lists what it would undo and asks. What others save before the answer is undone too, unlisted, even a
deploy.

`--without` saves those changes before the restore begins, so that they are listed.
"""

import os
import pty
import subprocess

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, Void, main, needs, until, write

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(
        "--operator ann=operate --operator bob=administer",
        bus=["id,controller", "a,p1"],
        inverter=["id,bus", "i1,a", "i2,a"],
    )
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(PROGRAM)
    cluster.must("backup night.backup")
    cluster.must("put cap inverter=i2 kw=50")

    def others():
        write("other.rules", PROGRAM.replace("100", "99"))
        print(cluster.must("deploy other.rules --yes", "bob").splitlines()[0])
        print(cluster.must("put cap inverter=i1 kw=0", "ann").strip())
        needs(lambda: equipment.computed("inverter/i1") == 0, "ann's cap in force")

    if WITHOUT:
        others()
    terminal, theirs = pty.openpty()
    restore = subprocess.Popen(
        [poletop, "restore", "night.backup"], stdin=theirs, stdout=theirs, stderr=theirs, env=cluster.environment()
    )
    os.close(theirs)
    shown = ""

    def read_to(words):
        nonlocal shown
        seen = len(shown)
        try:
            while words not in shown[seen:]:
                shown += os.read(terminal, 4096).decode()
        except OSError:
            return False
        return True

    if not read_to("[y/N]"):
        raise Void(f"it did not ask: {shown}")
    if not WITHOUT:
        others()
    os.write(terminal, b"y\n")
    while read_to("[y/N]"):
        os.write(terminal, b"y\n")
    print(shown)
    if (
        restore.wait() == 0
        and "inverter=i1" not in shown
        and until(lambda: equipment.computed("inverter/i1") == 100, 8)
    ):
        yield "ann's saved cap of 0 and bob's deploy are undone, and nobody was shown either. The limit is 100"


main(story)
