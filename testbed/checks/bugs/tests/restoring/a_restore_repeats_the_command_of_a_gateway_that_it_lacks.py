"""A backup is taken before a switch's gateway has first run. The switch, which cannot be read back, is later moved behind a new gateway,
and that closes it. Every keeper is then lost, and the backup is restored, which moves the switch back. No gateway fails.

Right: the new gateway has the command on its disk, and says so as it lets go. So it is not sent again, or is withheld with an alarm.
Wrong: the restored keepers do not count that gateway as a writer, and drop its word. The first gateway operates the switch again.

--without: the switch is moved to a gateway that the backup has, with a switch of its own.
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
MAP = "output.close = { address = 0, read_back = false }"


def story(poletop):
    cluster, switch, voltage = Cluster(poletop, poles=["p1"]), Device(), {"pu": 1.0}
    new = "bus/b" if WITHOUT else "roof/1"
    cluster.init(bus=["id,controller", "a,p1", "b,p1"], switch=["id,bus,gateway", "w,a,roof/1", "x,b,"])
    cluster.init(switch=["id,bus,gateway", "w,a,", "x,b,"])
    for gateway in "bus/a", new:
        cluster.wire(gateway, mapped("w", switch.place, MAP, "switch"))
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    cluster.must("backup first.backup")
    cluster.start(*{"bus/a", "bus/b", new})
    for bus in "bus/a", "bus/b":
        Client(cluster, bus, {(bus, "voltage"): voltage})
    sleep(5)
    cluster.must(f"grid put switch id=w {'bus=b' if WITHOUT else 'gateway=roof/1'}")
    needs(lambda: not cluster.ask("status")["held"], "the move")
    sleep(3)
    voltage["pu"] = 0.9
    needs(lambda: switch.writes, "the command")
    sleep(3)
    cluster.lose_every_keeper()
    cluster.must("restore first.backup --yes")
    needs(lambda: "lets go of switch/w" in cluster.log(new), "the move back")
    sleep(10)
    cluster.show("status")
    return len(switch.writes) > 1 and f"one command operated the switch {len(switch.writes)} times"


main(story)
