"""After all keepers are lost, `restore` lifts a later lock-out tag and does not ask, though they know of later
revisions.
"""

import shutil
import time

from rig.grids.coop import bench
from rig.story import main, needs


def story(poletop):
    c, d = bench(poletop, pole=True)
    c.checked("backup night.backup")
    c.checked("put tag inverter=i1", "ann")
    needs(lambda: d["i1"].kw == 0, "the tag", 30, 0.3)
    time.sleep(5)
    for name in ("s1", "s2", "s3"):
        c.kill(name)
    for name in ("s1", "s2", "s3"):
        shutil.rmtree(f"cluster/controllers/{name}/data")
        c.start(name)
    needs(lambda: "HAVE BEEN LOST" in c.run("status").said, "the keepers to see the loss", 45, 0.3)
    c.show("status")
    print(f"Before the restore, i1 holds {d['i1'].kw} kW.")
    r = c.show("restore night.backup")
    time.sleep(8)
    print(f"After it, i1 holds {d['i1'].kw} kW.")
    if r.returncode == 0 and d["i1"].kw > 0:
        return "the restore asked nothing, and the tagged inverter runs again"


main(story)
