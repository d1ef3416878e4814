"""A row is put `--for` a time, and a program is deployed whose fail-safe needs it. As the manual says, the row does not end while the
program would be refused without it, and the grid runs on. `backup` succeeds. Every keeper is lost, and the restore leaves that row
out, and is therefore refused, however often it is repeated. No option brings back the program, the grid model or a crew's tag.

The restore should keep the row, as running keepers do.

`--without` gives the row a day, so that its time has not run out at the restore.
"""

from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, main

HEADING = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
fact fallback(; kw: number) everywhere.
output limit(inverter; kw: number) at inverter take min.
limit(I, 5) if inverter(I, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.start(*cluster.controllers, "bus/a")
    cluster.deploy(HEADING + "failsafe limit(I, 1) if inverter(I, _).\n")
    cluster.must("put tag inverter=i1 --no-wait")
    cluster.must(f"put fallback kw=2 --for {'24h' if WITHOUT else '8s'} --no-wait")
    cluster.deploy(HEADING + "failsafe limit(I, Kw) if inverter(I, _), fallback(Kw).\n", "")
    sleep(9)
    cluster.show("facts")
    cluster.must("backup night.backup")

    cluster.lose_every_keeper()
    restores = (cluster.show("restore night.backup --yes") for _ in range(2))
    if all(it.returncode for it in restores) and "i1" not in cluster.run("facts").stdout:
        yield "the only backup cannot be restored, and the keepers have neither the program nor the tag"


main(story)
