"""A crew puts a tag for 24 h, and another gives an override for 24 h. A backup is taken. The keepers' boards are lost, and replaced by ones
whose calendars are two days ahead. The backup is restored seconds later, by an operator who has the right time. The restore asks nothing,
both the tag and the override end at once, and the inverters go to full power.

Right: in doubt a lifetime lasts longer, or the restore asks (Q22, Q88).
--without: the new boards have the right time.
"""

from time import sleep

from rig.clocks import calendar_ahead
from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 5) if power(I, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.start(*cluster.controllers, "bus/a")
    equip(cluster, "bus/a", ["i1", "i2"])

    def limits():
        return [cluster.record.computed(f"inverter/{it}") for it in ("i1", "i2")]

    cluster.deploy(PROGRAM)
    needs(lambda: limits() == [5, 5], "control")
    cluster.must("put tag inverter=i1 --for 24h --timeout 60s")
    cluster.must("override wo-12 limit --at-most 0 --on inverter/i2 --for 24h --reason crew")
    needs(lambda: limits() == [0, 0], "the tag and the override")
    cluster.must("backup night.backup --timeout 60s")

    if not WITHOUT:
        cluster.wrappers = dict.fromkeys(cluster.keepers, calendar_ahead(2 * 86_400))
    cluster.lose_every_keeper()
    restore = cluster.show("restore night.backup --timeout 60s")
    if restore.returncode == 0 and until(lambda: any(limits()), 8):
        sleep(2)
        yield f"seconds into their 24 h, the tagged inverter has {limits()[0]} kW, and the overridden one {limits()[1]}"


main(story)
