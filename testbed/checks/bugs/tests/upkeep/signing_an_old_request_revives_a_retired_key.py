"""A gateway is enrolled again, and its old key retired. Its first request.pem is then signed once more, as by `enrol
sign requests/*.pem`. The retired key is admitted again.

`--without` gives the old board its old certificate.
"""

import shutil

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

PROGRAM = capped(failsafe_kw=0)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    shutil.copytree("cluster", "office")
    board = cluster.folder("bus/a")

    def enrol(kept):
        cluster.must(f"enrol request bus/a {board}")
        shutil.copy(board / "request.pem", f"{kept}.request")
        cluster.must(f"enrol sign {kept}.request --out office --yes")
        cluster.must(f"enrol accept office/gateways/bus/a {board}")
        shutil.copy(board / "credentials.pem", f"{kept}.credentials")

    enrol("first")
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    before = len(equipment.writes)
    enrol("second")
    needs(lambda: cluster.run("rotate retire bus/a --below 3").returncode == 0, "the old key retired")
    cluster.must("put cap inverter=i1 kw=7")
    needs(lambda: equipment.computed("inverter/i1") == 7, "control with the new key")
    print("fail-safes while it was enrolled again:", sum(it["source"] != "rule" for it in equipment.writes[before:]))
    cluster.stop("bus/a")
    needs(lambda: equipment.computed("inverter/i1") is None, "the fail-safe")
    shutil.copy("first.credentials", board / "credentials.pem")
    if not WITHOUT and cluster.run("enrol sign first.request --out office --yes").returncode == 0:
        cluster.must(f"enrol accept office/gateways/bus/a {board}")
    cluster.start("bus/a")
    if until(lambda: equipment.computed("inverter/i1") == 7, 15):
        yield "the key that was retired for good controls the inverter again"


main(story)
