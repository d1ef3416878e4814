"""A grid that ca7f9eb1 saved has a one-column file of notes, which nothing reads, with a semicolon in its first line.
After the upgrade the keepers cannot read that model. No device is controlled, and no deploy, rollback or restore can
replace it.

The earlier release is ca7f9eb1. `--without` has a colon in the place of the semicolon.
"""

import os

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, needs, now, until

PROGRAM = capped(failsafe_kw=1)


def story(poletop):
    cluster = Cluster(earlier_build())
    notes = [f"Exported from the GIS{':' if WITHOUT else ';'} do not edit", "Feeder 3 was surveyed in May"]
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"], notes=notes)
    nodes = [*cluster.controllers, "bus/a"]
    cluster.start(*nodes)
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "power"): {"kw": 3}})
    cluster.deploy(PROGRAM)
    cluster.must("put cap inverter=i1 kw=40")
    needs(lambda: equipment.computed("inverter/i1") == 40, "control")

    cluster.stop(*nodes)
    cluster.poletop, since = poletop, now()
    cluster.start(*nodes)

    def is_controlled():
        return equipment.computed("inverter/i1") == 40 and equipment.of("inverter/i1")[-1]["at"] > since

    if until(is_controlled, 25):
        return
    yield "25 s after the upgrade the inverter is still in fail-safe"
    print(cluster.run("status").said)
    os.remove("cluster/grid/notes.csv")
    cluster.run("backup night.backup")
    remedies = [
        "deploy program.rules --grid cluster/grid --yes --insist",
        "rollback 1 --yes",
        "restore night.backup --yes",
        "put cap inverter=i1 kw=40",
        "stop --reason test",
    ]
    for line in remedies:
        done = cluster.run(f"{line} --timeout 15s")
        print(f"$ poletop {line}\n{done.said[:400]}\nexit {done.returncode}")
    if not until(is_controlled, 8):
        yield "nor does a deploy of the mended grid, a rollback or a restore bring control back"


main(story)
