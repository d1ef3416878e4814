"""A backup is taken before a switch's gateway has first run. The switch cannot be read back, and is later closed. Its gateway then dies,
and every keeper is lost. The backup is restored, and the switch is moved and released.

Right: the keepers know that they have lost changes, and that its gateway has not answered. So the command is withheld, with an alarm.
Wrong: they have no record of the switch, which is taken to mean that it was never sent anything. It is operated again.

--without: the backup is taken once the gateway is running, though still before the command.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output close(switch; on: 0..1) at switch hold.
close(S, 1) if switch(S, B), voltage(B, V), V < 0.97.
"""
GATEWAYS = ("bus/a", "bus/b")


def story(poletop):
    cluster, switch, voltage = Cluster(poletop, poles=["p1"]), Device(), {"pu": 1.0}
    cluster.init(bus=["id,controller", "a,p1", "b,p1"], switch=["id,bus", "w,a"])
    for bus in GATEWAYS:
        cluster.wire(bus, mapped("w", switch.place, "output.close = { address = 0, read_back = false }", "switch"))
        Client(cluster, bus, {(bus, "voltage"): voltage})
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    cluster.must("backup first.backup")
    cluster.start(*GATEWAYS)
    sleep(8)
    if WITHOUT:
        cluster.must("backup first.backup")
    voltage["pu"] = 0.9
    needs(lambda: switch.writes, "the command")
    sleep(3)
    cluster.kill("bus/a")
    cluster.lose_every_keeper()
    cluster.must("restore first.backup --yes")
    cluster.must("grid put switch id=w bus=b")
    cluster.run("release --absent")
    needs(lambda: cluster.run("release switch/w") and not cluster.ask("status")["held"], "the release", gap=1)
    sleep(10)
    cluster.show("status")
    return len(switch.writes) > 1 and f"one command operated the switch {len(switch.writes)} times"


main(story)
