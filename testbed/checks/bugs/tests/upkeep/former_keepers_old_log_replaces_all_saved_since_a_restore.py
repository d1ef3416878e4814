"""A keeper that was replaced keeps its log. After today's keepers are lost and restored, the next power cut puts that
old log in force, and all that was saved since is gone from every keeper's disk.

`--without` deletes the former keeper's keeper.redb before the power cut.
"""

import re
import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=1)
TODAYS = ["s1", "s2", "s4"]
CUTS = 4  # one before and one after will do, but which keeper calls first is a race


def story(poletop):
    cluster = Cluster(poletop, keepers=["s1", "s2", "s3", "s4"])
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)

    def power_cut(meanwhile=lambda: None):
        cluster.kill(*nodes)
        meanwhile()
        cluster.start(*(node for node in nodes if node != "s4"))
        time.sleep(2)  # one board is slower to boot, so s3 is heard before the others have a leader
        cluster.start("s4")
        cluster.await_leader()

    def are_seated(keepers):
        status = cluster.run("status").stdout
        return (
            sorted(re.findall(r"^keeper +(\w+)", status, re.MULTILINE)) == keepers and status.count("is following") == 2
        )

    print("an ordinary past: some power cuts, and a seat that moves")
    for _ in range(CUTS):
        power_cut()
    needs(lambda: are_seated(["s1", "s2", "s3"]), "the first keepers")
    print(cluster.must("keeper replace s3 s4").strip())
    needs(lambda: are_seated(TODAYS), "the seat moved")
    print(cluster.must("put cap inverter=i1 kw=50").strip())
    print(cluster.must("backup night.backup").strip())

    print("every keeper is gone, and docs/backups.md is followed")
    cluster.kill(*TODAYS)
    cluster.wipe(*TODAYS)
    for keeper in TODAYS:
        config = cluster.folder(keeper) / "node.toml"
        rest = re.sub(r"\[\[keeper\]\]\nname = .*\naddress = .*\n", "", config.read_text())
        config.write_text(
            rest + "".join(f'\n[[keeper]]\nname = "{it}"\naddress = "{cluster.addresses[it]}"\n' for it in TODAYS)
        )
    cluster.start(*TODAYS)
    print(cluster.must("restore night.backup --yes --timeout 40s").splitlines()[0])
    print(cluster.must("put cap inverter=i1 kw=7").strip())
    needs(lambda: equipment.computed("inverter/i1") == 7 and are_seated(TODAYS), "the new cap in force")
    time.sleep(5)

    for _ in range(CUTS):
        print("a power cut, in which no disk is harmed")
        power_cut(lambda: WITHOUT and (cluster.folder("s3") / "data/keeper.redb").unlink(missing_ok=True))
        until(lambda: are_seated(TODAYS), 15)
        if "kw=7" not in cluster.run("facts").said:
            break
    until(lambda: equipment.computed("inverter/i1") == 7, 10)
    facts, history = cluster.run("facts").said, cluster.run("history").said
    print(f"facts:\n{facts}\nhistory:\n{history}\nstatus:\n{cluster.run('status').said}")
    if "kw=7" not in facts or "kw=7" not in history:
        yield "the restore and the saves after it are gone from the keepers, though all three had them on disk"
        if equipment.computed("inverter/i1") is None:
            yield "the inverter stays in fail-safe"


main(story)
