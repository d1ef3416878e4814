"""Two chargers have a fail-safe of 1.4 kW and no `stop` clause, as every program from before that clause has. The rules hold one at 0 since its
cable is hot, and a tripped `kept` latch holds the other at 0. The operator gives the stop, and both start to charge.

A stop should move no output further from 0.

--without: the output is declared `stop 0`.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs

PROGRAM = f"""table bus(id; controller) at controller.
table charger(id; bus) at bus.
input cable(charger; celsius: number) at charger.
input fault(charger; on: number) at charger.
state tripped(charger; on: 0..1 starts 0) at charger kept.
output allow(charger; kw: number) at charger take min{" stop 0" * WITHOUT}.
failsafe allow(C, 1.4) if charger(C, _).
next tripped(C, 1) if fault(C, 1).
allow(C, 7) if charger(C, _).
allow(C, 0) if cable(C, Celsius), Celsius > 70.
allow(C, 0) if tripped(C, 1).
"""
CHARGERS = {"charger/hot": 90, "charger/tripped": 20}


def story(poletop):
    cluster = Cluster(poletop, poles=["p1"])
    cluster.init(bus=["id,controller", "b,p1"], charger=["id,bus", "hot,b", "tripped,b"])
    cluster.start(*cluster.controllers, "bus/b")
    readings = {(name, "cable"): {"celsius": it} for name, it in CHARGERS.items()}
    readings |= {(name, "fault"): {"on": int(name == "charger/tripped")} for name in CHARGERS}
    site = Client(cluster, "bus/b", readings)
    cluster.deploy(PROGRAM)
    needs(lambda: all(site.computed(it, "allow") == 0 for it in CHARGERS), "both at 0")
    cluster.show("stop --reason fire")
    sleep(5)
    for name in CHARGERS:
        if site.held(name, "allow") != 0:
            yield f"the stop has raised {name} from 0 to {site.state(name, 'allow')}"


main(story)
