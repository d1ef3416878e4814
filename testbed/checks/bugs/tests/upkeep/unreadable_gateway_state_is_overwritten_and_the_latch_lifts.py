"""A gateway that cannot read its sound `data/state` takes it for damaged, writes over it, and lifts a tripped `kept`
latch.

The service runs as an ordinary user. An operator stops it, runs the gateway by hand as root with umask 027, and
starts the service again. `--without` gives root the umask 022, so that the service can read the file. It must be run
as root.
"""

import os
import shutil
import subprocess

from rig.cluster import Cluster
from rig.grids.lone_inverter import trip_the_latch
from rig.story import WITHOUT, Void, main, needs, now, until

USER = 65534


def story(poletop):
    if os.getuid():
        raise Void("it needs root")
    os.umask(0o022)
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    folder, state = cluster.folder("bus/a"), cluster.folder("bus/a") / "data/state"
    edge = shutil.copy(os.path.join(os.path.dirname(poletop), "poletop-edge"), "./poletop-edge")
    config = folder / "gateway.toml"
    config.write_text(config.read_text().replace("data/equipment.sock", "127.0.0.1:7500"))
    subprocess.run(["chown", "-R", f"{USER}:{USER}", folder], check=True)

    def service():
        cluster.spawn("bus/a", f"gateway {folder}", program=edge, user=USER, group=USER, extra_groups=[], umask=0o022)

    cluster.start(*cluster.controllers)
    service()
    equipment = trip_the_latch(cluster, port=7500)
    print("the latch has tripped, and the limit is", equipment.computed("inverter/i1"))

    cluster.stop("bus/a")
    since = now()
    cluster.spawn("bus/a", f"gateway {folder}", program=edge, umask=0o022 if WITHOUT else 0o027)
    needs(
        lambda: equipment.computed("inverter/i1") == 0 and equipment.of("inverter/i1")[-1]["at"] > since,
        "control by hand",
    )
    cluster.stop("bus/a")
    print(
        f"run by hand, it still has the latch. Its state file has the mode {state.stat().st_mode & 0o777:o} and the owner {state.stat().st_uid}"
    )

    since, sound = now(), state.read_bytes()
    service()
    until(lambda: equipment.computed("inverter/i1") == 100, 12)
    print("\n".join(line for line in cluster.log("bus/a").splitlines() if "WARN" in line or "rror" in line))
    if any(it["value"] > 0 for it in equipment.of("inverter/i1") if it["at"] > since):
        yield f"the latch is lifted: the limit is {equipment.computed('inverter/i1')}"
        if not any(file.is_file() and file.read_bytes() == sound for file in state.parent.iterdir()):
            yield "the sound state file has been written over, and there is no copy"
        print(cluster.must("status"))


main(story)
