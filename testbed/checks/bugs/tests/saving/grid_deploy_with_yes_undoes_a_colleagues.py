"""A script deploys a grid model with --yes while a colleague's deploy is on its way to being saved. A deploy with a program
is then refused, but one of the grid alone undoes the colleague's. With --without the script names its program too.
"""

import json
import shutil

from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, write


def story(poletop):
    cluster, _ = one_bus(poletop, capped(1), "i1")
    shutil.copytree("cluster/grid", "next")
    write("next/inverter.csv", "id,bus", "i1,a", "i2,a")
    before = cluster.ask("status")["revision"]
    cluster.must(f"deploy {'program.rules' if WITHOUT else ''} --grid next --yes")
    # The keepers' own tests show that they refuse a deploy which names a revision before another's.
    _, change = json.loads(cluster.history()[-1]["statement"])
    return change.get("based_on") != before and f"it was sent with nothing to stop it undoing another: {change}"


main(story)
