"""A bus's meter has a gateway, though the program does not read it yet. That board is switched off while all keys are rotated, and is missed.
`rotate retire --all` is saved with no word of it. It is switched on, the next program reads its meter, and the inverter fails safe for good.

Right: the command at least names the gateways that it could not ask.
--without: the board is left on. The command then names it, and it is given its new key.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Bus, equip
from rig.story import WITHOUT, main, needs, until

HEADING = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
"""
PLAIN = HEADING + "limit(I, 5) if power(I, _).\n"
METERED = HEADING + 'input voltage(bus; pu: number) at bus.\nlimit(I, 4) if power(I, _), voltage("far", _).\n'
FAR = "bus/far"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1", "far,p2"], inverter=["id,bus", "i1,a"])
    # The board has its own copy of its key.
    issued = cluster.folder(FAR) / "credentials.pem"
    own = issued.with_name("own.pem")
    own.write_text(issued.read_text())
    cluster.configure(FAR, credentials=own.name)
    cluster.start(*cluster.controllers, "bus/a", FAR)
    equip(cluster, "bus/a", ["i1"])
    Bus(cluster, FAR, [])
    cluster.deploy(PLAIN)
    needs(lambda: cluster.record.computed("inverter/i1") == 5, "control")

    sleep(2)
    if not WITHOUT:
        cluster.stop(FAR)
    cluster.must("rotate issue --all")
    sleep(4)

    def retire():
        done = cluster.show("rotate retire --all --below 2")
        if FAR in done.said:
            own.write_text(issued.read_text())
        return done.returncode == 0

    needs(retire, "the keys retired", gap=2)
    if not WITHOUT:
        cluster.start(FAR)
    cluster.deploy(METERED, "")
    if not until(lambda: cluster.record.computed("inverter/i1") == 4, 12):
        yield f"the keys were retired with no word of {FAR}, which is cut off, and i1 stays in fail-safe"


main(story)
