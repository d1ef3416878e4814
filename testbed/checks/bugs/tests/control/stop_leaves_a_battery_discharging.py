"""A program limits an inverter, and discharges a battery through a leased output whose fail-safe is 0. The operator gives `poletop stop`.
The battery should go to 0. It keeps its 5 kW, while the command says that all devices have confirmed the stop, and exits with 0.

The command must also name each output that it does not stop.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table battery(id; bus) at bus.
output limit(inverter; kw: number) at inverter take min.
output discharge(battery; kw: number) at battery.
failsafe limit(I, 1) if inverter(I, _).
failsafe discharge(S, 0) if battery(S, _).
limit(I, 5) if inverter(I, _).
discharge(S, 5) if battery(S, _).
"""
MORE = """output reactive(inverter; kvar: number) at inverter stop none.
output heating(battery; kw: number) at battery.
failsafe reactive(I, 0) if inverter(I, _).
failsafe heating(S, 2) if battery(S, _).
reactive(I, 3) if inverter(I, _).
heating(S, 4) if battery(S, _).
"""


class ReadBack(Equipment):
    def statuses(self):
        return [{"device": it["device"], "output": it["output"], "value": it["value"]} for it in self.latest()]


def story(poletop):
    cluster = Cluster(poletop, poles=["p1"])
    cluster.init(bus=["id,controller", "b1,p1"], inverter=["id,bus", "pv1,b1"], battery=["id,bus", "bat1,b1"])
    cluster.start(*cluster.controllers, "bus/b1")
    site = ReadBack(cluster, "bus/b1", ["inverter/pv1", "battery/bat1"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: site.held("inverter/pv1") == site.held("battery/bat1", "discharge") == 5, "control")
    time.sleep(3)  # A stop waits only for a client that has already said what it holds.
    stop = cluster.show("stop")
    if not until(lambda: site.held("battery/bat1", "discharge") == 0, 10):
        yield f"10 s after the stop, the battery discharges {site.held('battery/bat1', 'discharge')} kW"
        return
    if stop.returncode != 0 or "2 of 2 devices" not in stop.said:
        yield "the stop was not confirmed by both devices"

    cluster.deploy(PROGRAM + MORE, "")
    needs(lambda: site.computed("inverter/pv1", "reactive") == 3, "the output that is left running")
    if (heating := {it["value"] for it in site.of("battery/bat1", "heating")}) != {2}:
        yield f"a new output was written {heating} under the stop, and its fail-safe is 2"
    count = cluster.show("overrides stop")
    named = ["`reactive` of 1 device", "`heating` of 1 device", "battery/bat1  RUNNING"]
    if count.returncode != 4 or not all(words in count.said for words in named):
        yield "the count does not name what is left running"


main(story)
