"""Keepers with 128 MB are filled with rows of 1 kB that compress badly, until they refuse more. `backup` succeeds. They lose their
disks, and the same boards then refuse the restore for want of memory, however often it is repeated.

Keepers that have accepted changes should be able to take them back from their own backup.

`--without` restores the backup from when they were half full.
"""

import random
from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, Void, main, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact permit(n: number; signature: text) everywhere.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, _).
"""
ROWS = 500


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    for keeper in cluster.keepers:
        cluster.configure(keeper, memory_mb=128)
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)

    for batch in range(100):
        write("rows.csv", "n,signature", *(f"{batch * ROWS + n},{random.randbytes(500).hex()}" for n in range(ROWS)))
        if "no memory" in cluster.run("put permit --from rows.csv --no-wait").said:
            break
        if not WITHOUT or batch == 8:
            cluster.must("backup night.backup")
    else:
        raise Void("the keepers were never full")

    cluster.lose_every_keeper()
    sleep(2)
    restores = (cluster.show("restore night.backup --yes") for _ in range(2))
    if all("no memory" in it.said for it in restores):
        yield "the keepers refuse their own backup for want of memory"


main(story)
