"""A battery's output is declared `stop 0` after the night's backup, and the stop is given. Every keeper is lost, and the empty ones
take the stop back from the gateway. The backup, whose program has `stop none`, is then restored. Its question says nothing of the
stop, and the battery is written 7 kW while the stop is still in force.

It should be refused, as it is by keepers that have their disks, or the battery should stay at 0 until the stop is lifted.

`--without` leaves the keepers their disks.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table battery(id; bus) at bus.
input power(battery; kw: number) at battery.
output discharge(battery; kw: number) at battery take min stop {}.
failsafe discharge(B, 0) if battery(B, _).
discharge(B, 7) if power(B, _).
"""
BATTERY = "battery/b1"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], battery=["id,bus", "b1,a"])
    cluster.start(*cluster.controllers, "bus/a")

    def discharge():
        return cluster.record.held(BATTERY, "discharge")

    Equipment(cluster, "bus/a", [BATTERY], lambda: {(BATTERY, "power"): {"kw": discharge() or 0}})
    cluster.deploy(PROGRAM.format("none"))
    cluster.must("backup night.backup")
    cluster.deploy(PROGRAM.format("0"), "")
    needs(lambda: discharge() == 7, "control")
    cluster.must("stop --reason storm")
    needs(lambda: discharge() == 0, "the stop")

    if not WITHOUT:
        cluster.lose_every_keeper()
    needs(lambda: "storm" in cluster.run("overrides").stdout, "the stop at the keepers")
    restore = cluster.show("restore night.backup --yes")
    if until(lambda: discharge() != 0, 6) and "storm" in cluster.show("overrides").stdout:
        yield f"the restore exited with {restore.returncode}, and under the stop the battery has {discharge()} kW"


main(story)
