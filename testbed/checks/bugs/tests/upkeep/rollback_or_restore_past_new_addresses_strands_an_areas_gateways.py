"""An area's controllers are given new addresses, as the manual says. A later `rollback`, which asks nothing, tells the
gateways the old addresses again. All seems well until a gateway restarts. It then finds no controller, and not even
deploying the right addresses reaches it. With HOW=restore in the environment, a restore of an earlier backup takes
the rollback's place.

`--without` goes back only as far as the new addresses.
"""

import os
import shutil
import time
from pathlib import Path

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop, poles=("s9", "p9"))
    cluster.areas = {"s9": "z", "p9": "z"}
    cluster.init("--keepers s1,s2,s3", bus=["id,controller", "b,p9"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    equipment = equip(cluster, "bus/b", ["i1"])
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    cluster.must("backup night.backup")
    # `init` runs in the office, and only the two boards get their new folders.
    shutil.copytree("cluster", "office", ignore=lambda *_: ["data"])
    sheet = Path("grid/controller.csv")
    for n, name in enumerate(["s9", "p9"]):
        sheet.write_text(sheet.read_text().replace(cluster.addresses[name], f"127.0.0.2:{7500 + n}"))
        cluster.must("init grid --out office")
        cluster.stop(name)
        shutil.copytree(f"office/controllers/{name}", cluster.folder(name), dirs_exist_ok=True)
        cluster.start(name)
        cluster.must("deploy --grid office/grid --yes")
        time.sleep(6)
    if WITHOUT:
        cluster.must("backup night.backup")
    cluster.deploy(PROGRAM.replace("100", "99"), "")
    needs(lambda: equipment.computed("inverter/i1") == 99, "control at the new addresses")
    print(
        cluster.run(
            "restore night.backup --yes" if os.environ.get("HOW") == "restore" else f"rollback {3 if WITHOUT else 1}"
        ).said
    )
    time.sleep(6)
    cluster.stop("bus/b")
    time.sleep(2)
    cluster.start("bus/b")
    if not until(lambda: equipment.computed("inverter/i1"), 30):
        yield "30 s after a restart the gateway is in fail-safe, with every controller up"
        cluster.must("deploy --grid office/grid --yes")
        if not until(lambda: equipment.computed("inverter/i1"), 30):
            yield "deploying the right addresses does not bring it back"


main(story)
